package backup

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/cli/session"
	"tidewell.dev/homeport/internal/node/api/validate"
	"tidewell.dev/homeport/internal/operate/archive/past"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func HistoryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "history DIR TENANT KEY",
		Short: "Print each version of a record that an archive has, with its time and author",
		Long: `Reads the folder that "homeport backup --follow" keeps, and needs no cluster. The oldest version comes first.
A version that is known only from a full copy says so, and has no author. A warning stands wherever
versions may be missing. "homeport restore DIR --at" takes the times as they are printed.`,
		Example: "  homeport history /mnt/archive acme order-1\n  homeport history /mnt/archive acme order-1 --json",
	}
	command.Args = func(command *cobra.Command, args []string) error {
		if err := cobra.ExactArgs(3)(command, args); err != nil {
			return session.Misuse(command, err)
		}
		return nil
	}
	// Off, since people read lines more easily. Give it in scripts. Gain not measured; no journal entry.
	asJSON := command.Flags().Bool("json", false, "print JSON, one object a line")
	command.Flags().String("cluster", "", "taken, so that a script can give every command the same `file`, and not read")
	command.RunE = func(command *cobra.Command, args []string) error {
		terminal := session.NewTerminal(command, *asJSON)
		err := printHistory(&terminal, args[0], args[1], args[2])
		return cmp.Or(err, terminal.Flush())
	}
	return command
}

func printHistory(t *session.Terminal, dir, tenant, key string) error {
	get := &pb.Request{Body: &pb.Request_Get{Get: &pb.GetRequest{Tenant: tenant, Key: key}}}
	if refusal := validate.Request(get); refusal != nil {
		return refusal
	}
	a, err := past.Open(dir)
	if err != nil {
		return err
	}
	versions := 0
	take := func(v past.Version) error {
		versions++
		printVersion(t, v)
		return nil
	}
	known, err := a.History(tenant, key, take, func(why error) { t.Note("Warning: versions may be missing here: %v.", why) })
	switch {
	case err != nil:
		return err
	case !known:
		return fmt.Errorf("the archive has no tenant %q; %s", tenant, a.Describe())
	case versions == 0:
		t.Note("The archive has no version of %s; %s.", pb.PrintableKey(key), a.Describe())
	}
	return nil
}

func printVersion(t *session.Terminal, v past.Version) {
	if t.JSON {
		fmt.Fprintf(t.Out, "%s\n", versionJSON(v))
		return
	}
	author, what := "by "+cmp.Or(v.By, "an unknown author"), "deleted"
	if v.Copied {
		author = "in a full copy"
	}
	if v.Expired {
		author = "by expiry"
	}
	if v.ReplayOf != "" {
		author += ", replaying " + v.ReplayOf
	}
	if v.Value != nil {
		what = session.OneLine(v.Value)
	}
	switch {
	case v.TenantDeleted && v.Copied:
		t.Say("%s  found deleted with its tenant, at the end of a gap", past.Spell(v.UnixMs))
	case v.TenantDeleted:
		t.Say("%s  deleted with its tenant", past.Spell(v.UnixMs))
	default:
		t.Say("%s  seq %d  %s  %s", past.Spell(v.UnixMs), v.Seq, author, what)
	}
}

// versionJSON splices the document in, since encoding/json would refuse one that is nested as deep as the server allows.
func versionJSON(v past.Version) []byte {
	line, _ := json.Marshal(struct {
		Time          string `json:"time"`
		UnixMs        int64  `json:"unix_ms"`
		Epoch         uint64 `json:"epoch"`
		Seq           uint64 `json:"seq"`
		By            string `json:"by"`
		ReplayOf      string `json:"replay_of,omitempty"`
		Copied        bool   `json:"copied,omitempty"`
		Deleted       bool   `json:"deleted,omitempty"`
		Expired       bool   `json:"expired,omitempty"`
		TenantDeleted bool   `json:"tenant_deleted,omitempty"`
	}{past.Spell(v.UnixMs), v.UnixMs, v.Epoch, v.Seq, v.By, v.ReplayOf, v.Copied, v.Value == nil, v.Expired, v.TenantDeleted})
	if v.Value == nil {
		return line
	}
	return fmt.Appendf(bytes.TrimSuffix(line, []byte("}")), `,"value":%s}`, session.WithoutLineBreaks(v.Value))
}
