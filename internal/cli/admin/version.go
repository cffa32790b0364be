package admin

import (
	"github.com/spf13/cobra"

	"tidewell.dev/homeport/internal/cli/session"
	"tidewell.dev/homeport/internal/release"
)

// binaryVersion is the JSON of `homeport version`. Each range is its oldest and its newest.
type binaryVersion struct {
	Release       string           `json:"release"`
	Commit        string           `json:"commit"`
	FeatureLevels [2]release.Level `json:"feature_levels"`
	WireFormats   [2]int           `json:"wire_formats"`
	DiskFormats   [2]int           `json:"disk_formats"`
}

func VersionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "version",
		Short: "Show this binary's release, and the formats that it reads",
		Long: `Two binaries can work in one cluster if both know the cluster's feature level, and they share
a wire format. Each level has one wire format and one disk format.
"homeport node list" shows what the nodes run.`,
		Example: "  homeport version",
		Args:    cobra.NoArgs,
	}
	// Off, since people read text more easily. Give it in scripts, to parse the output. Gain not measured; no journal
	// entry.
	asJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		oldest, newest := release.Oldest, release.Newest
		v := binaryVersion{release.Name, release.Commit(), [2]release.Level{oldest, newest},
			[2]int{release.OldestPeer.WireFormat(), newest.WireFormat()},
			[2]int{oldest.DiskFormat(), newest.DiskFormat()}}
		t := session.NewTerminal(command, *asJSON)
		t.Result(v, "release         %s\ncommit          %s\nfeature levels  %s\nwire formats    %s\ndisk formats    %s", v.Release, v.Commit,
			release.Range(oldest, newest), release.Range(v.WireFormats[0], v.WireFormats[1]),
			release.Range(v.DiskFormats[0], v.DiskFormats[1]))
		return t.Flush()
	}
	return command
}
