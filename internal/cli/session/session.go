package session

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/clusterfile"
	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// RegionTimeout is how long a region may take before a command goes on without it.
const RegionTimeout = 5 * time.Second

// Session is one run of a command against a cluster.
type Session struct {
	Terminal
	Ctx context.Context
	// Client is pinned if --region was given.
	Client *client.Client
	// Regions are the one that --region names, or else all that the cluster's file has.
	Regions []pb.Region
	// Nodes are all that the cluster's file lists.
	Nodes []clusterfile.Node
	// WaitUntil is when the time of WaitFlag is up. It is zero if the command has none.
	WaitUntil time.Time
}

// Remote gives a command the flags that find a cluster, and runs it in a session.
func Remote(command *cobra.Command, run func(s *Session, args []string) error) *cobra.Command {
	command.Annotations = map[string]string{actsOnCluster: "true"}
	command.Flags().SortFlags = false
	RegionFlag(command, "region", "ask only this region")
	// Off, since people read tables more easily. Give it in scripts, to parse the output. Gain not measured; no journal
	// entry.
	command.Flags().Bool("json", false, "print JSON, one object a line")
	command.Flags().String("cluster", cmp.Or(os.Getenv("HOMEPORT_CLUSTER"), ".homeport/cluster.json"),
		"the `file` that says where the nodes are; HOMEPORT_CLUSTER sets the default")
	check := command.Args
	command.Args = func(command *cobra.Command, args []string) error {
		if err := cmp.Or(noneEmpty(command), check(command, args), command.ValidateRequiredFlags()); err != nil {
			return Misuse(command, err)
		}
		return nil
	}
	command.RunE = func(command *cobra.Command, args []string) error {
		s, err := connect(command)
		if err != nil {
			return err
		}
		defer s.Client.Close()
		err = run(s, args)
		return cmp.Or(err, s.Flush())
	}
	return command
}

const waitsForNodes = "waitsForNodes"

// WaitFlag adds --wait, whose time also covers nodes that are starting and do not listen yet.
func WaitFlag(command *cobra.Command, usage string) {
	command.Flags().Duration("wait", 0, usage)
	command.Flags().Lookup("wait").Annotations = map[string][]string{waitsForNodes: {}}
}

// MayAskAgain pauses, and reports whether WaitUntil allows another try.
func (s *Session) MayAskAgain() bool {
	return time.Now().Before(s.WaitUntil) && clock.Sleep(s.Ctx, 250*time.Millisecond)
}

func (s *Session) knock() error {
	err, progress := s.Client.Knock(s.Ctx), s.Progress()
	for err != nil && s.MayAskAgain() {
		progress("No node answers yet: %v", err)
		err = s.Client.Knock(s.Ctx)
	}
	return err
}

func connect(command *cobra.Command) (*Session, error) {
	flag := func(name string) string { return command.Flags().Lookup(name).Value.String() }
	layout, err := clusterfile.Read(flag("cluster"))
	if err != nil {
		return nil, fmt.Errorf("%w\n"+
			"Name the cluster's file with --cluster or HOMEPORT_CLUSTER, or start one here with `homeport local up --detach`", err)
	}
	tls, err := layout.TLS()
	if err != nil {
		return nil, err
	}
	s := &Session{Ctx: command.Context(), Terminal: NewTerminal(command, flag("json") == "true")}
	s.Nodes = layout.Nodes()
	if wait := command.Flags().Lookup("wait"); wait != nil && wait.Annotations[waitsForNodes] != nil {
		if longest, _ := command.Flags().GetDuration("wait"); longest > 0 {
			s.WaitUntil = time.Now().Add(longest)
		}
	}
	seeds := map[pb.Region][]string{}
	for _, region := range []pb.Region{pb.East, pb.West} {
		if only := flag("region"); only == "" || only == region.Name() {
			seeds[region] = layout.Seeds(region)
		}
		if len(seeds[region]) > 0 {
			s.Regions = append(s.Regions, region)
		}
	}
	if len(s.Regions) == 0 {
		return nil, fmt.Errorf("%s lists no node in %s", flag("cluster"), flag("region"))
	}
	token := s.bearerToken(layout)
	s.Client, err = client.New(client.Config{
		East: seeds[pb.East], West: seeds[pb.West], Cluster: layout.ClusterName, Token: token, TLS: tls,
		OnUnconfirmed: warnOfUnconfirmed(command),
	})
	if err != nil {
		return nil, err
	}
	if err := s.knock(); err != nil {
		s.Client.Close()
		return nil, fmt.Errorf("cannot reach any node of %s: %w\n"+
			`Check that they run, and that %s has their addresses and, for TLS, their "ca"`,
			cmp.Or(flag("region"), "either region"), err, flag("cluster"))
	}
	if flag("region") != "" {
		s.Client = s.Client.In(s.Regions[0])
	}
	return s, nil
}

// warnOfUnconfirmed returns what tells the user that a command has relied on an unconfirmed answer. One that runs for
// long says so once a minute.
func warnOfUnconfirmed(command *cobra.Command) func(pb.Region) {
	var mu sync.Mutex
	var warned time.Time
	return func(region pb.Region) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(warned) < time.Minute {
			return
		}
		warned = time.Now()
		command.PrintErrf("Warning: the answer of %s is unconfirmed. It cannot tell whether it has been taken over, "+
			"so what it shows may be of any age.\n", region.Name())
	}
}

// bearerToken says so if HOMEPORT_TOKEN is set to nothing. Whoever meant to act with a tenant's
// token would otherwise act as an admin, and not know it.
func (s *Session) bearerToken(layout *clusterfile.Layout) string {
	token, set := os.LookupEnv("HOMEPORT_TOKEN")
	if set && token == "" {
		s.Note("Warning: HOMEPORT_TOKEN is empty, so the token in the cluster's file is used.")
	}
	return cmp.Or(token, layout.Token)
}
