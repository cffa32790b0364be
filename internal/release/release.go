// Package release says what this binary is, and what it can read.
//
// Everything that one process leaves for another, on a disk or on the wire, belongs to a feature level.
// A binary can work at a range of levels, which includes the newest level of the release before it. A cluster
// works at one level, and stays there until an operator finishes an upgrade (directory/level.go). Until then
// new binaries write only what old ones read, so the two can be mixed, and either can replace the other.
package release

import (
	"cmp"
	"fmt"
	"runtime/debug"
)

// Name is this release, as CHANGELOG.md has it.
const Name = "0.5.0"

// Level is a feature level. A release adds one if it has anything that the release before it would misread or ignore.
type Level uint32

// The levels.
const (
	// First is also the level of whatever does not state one.
	First Level = 1

	// Histories gives leases to histories, and has whoever may have forgotten wait for a word. A binary of the first
	// level would ignore both, and so be a second writer. So the two never meet: that upgrade stops both regions.
	Histories Level = 2

	// Identities has entries say which tenant of a name they mean. A binary of the second level would ignore that, and
	// its replica would differ from the others. So this upgrade stops both regions too.
	Identities Level = 3

	// Rolling is the first level that a cluster reaches with no stop. It has all that release 0.4.0 added to the wire,
	// to the disk and to the effects of commands.
	Rolling Level = 4

	// fifth has what release 0.5.0 changed. Code asks for each change by the name that it has in fifth.go.
	fifth Level = 5

	// Oldest and Newest bound the levels at which this binary can work. Neither says whether a feature may be used,
	// since both change with the releases.
	Oldest = Identities
	Newest = fifth

	// Previous is the newest level of the release before this one.
	Previous = Rolling

	// OldestPeer is the level that another process's binary must know, whatever level the cluster works at. Replicas of
	// release 0.3.0 condemn sound ones, and judge the ledger by other rules.
	OldestPeer = Rolling

	// OldestStored is the lowest level of a data folder that this binary opens. It first raises the folder to Oldest.
	OldestStored = First
)

// The formats are older than the levels, and so have higher numbers. Each level has its own, so that even a binary
// which knows nothing of levels refuses a cluster that has left it behind.
const (
	firstWireFormat = 9
	firstDiskFormat = 16
)

// WireFormat is the version of the protocol between nodes at this level.
func (l Level) WireFormat() int { return firstWireFormat + int(l) - int(First) }

// DiskFormat is the version of everything in a data folder at this level.
func (l Level) DiskFormat() int { return firstDiskFormat + int(l) - int(First) }

// OfDiskFormat is the inverse of DiskFormat.
func OfDiskFormat(format int) Level { return Level(format-firstDiskFormat) + First }

// Range puts a range of levels or formats in words.
func Range[T Level | int](oldest, newest T) string {
	if oldest == newest {
		return fmt.Sprint(oldest)
	}
	return fmt.Sprintf("%d to %d", oldest, newest)
}

// Commit returns the commit that this binary was built from, or "unknown" if it was built outside a repository.
func Commit() string {
	var revision, modified string
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, s := range info.Settings {
			switch {
			case s.Key == "vcs.revision":
				revision = fmt.Sprintf("%.7s", s.Value)
			case s.Key == "vcs.modified" && s.Value == "true":
				modified = ".modified"
			}
		}
	}
	return cmp.Or(revision, "unknown") + modified
}

// Version returns the release and the commit, as in "0.1.0+2ce888c".
func Version() string { return version }

var version = Name + "+" + Commit()

// Describe names another process's version, which is empty if its binary is from before the first release.
func Describe(version string) string { return cmp.Or(version, "a build from before 0.1.0") }

// MismatchAlarm begins what is said, in the logs and the status, of two processes that cannot work together.
const MismatchAlarm = "release mismatch: "
