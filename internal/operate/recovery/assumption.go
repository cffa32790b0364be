package recovery

import (
	"fmt"
	"strings"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Fact is something that no node can find out, and that an operator can.
type Fact int

// The facts. Each but WitnessStopped is of one region.
const (
	// RegionDown says that none of its nodes runs, and that none starts until the takeover is done.
	RegionDown Fact = iota + 1
	// WitnessStopped says that the witness is dead, or was restarted after the region that is down went down.
	WitnessStopped
	// NotTakenOver says that the other region has not taken over from it, unknown to it.
	NotTakenOver
	// DisksCurrent says that its running nodes are on the disks that they last ran on, with all that those had synced.
	DisksCurrent
	// NothingElseLeft says that what its running nodes lack is gone for good. DisksCurrent implies it.
	NothingElseLeft
	// FormerMachinesOff says that every machine which it has left is powered off, or has rebooted and runs no node.
	FormerMachinesOff
	// DamageLasts says that neither region has sounder disks for the shards that it lists as damaged.
	DamageLasts
	// RevocationsKnown says that its directory lacks no revocation or rotation that either region has acknowledged.
	RevocationsKnown
)

var sentences = map[Fact]string{
	RegionDown:        "REGION is down, not merely cut off, and stays down until this command ends",
	WitnessStopped:    "the witness is dead, not merely frozen or cut off, or was restarted after that region went down",
	NotTakenOver:      "REGION has not been taken over",
	DisksCurrent:      "REGION's nodes run on their latest disks, and not on older copies",
	NothingElseLeft:   "what REGION's running nodes have is all that is left of it: no later disk will come back, and no silent node is only stuck on its disk",
	FormerMachinesOff: "every machine that REGION has left is powered off; a stopped process or a deleted pod is not enough",
	DamageLasts:       "there are no sounder disks for REGION's damaged shards",
	RevocationsKnown:  "every secret that was ever revoked or rotated is so in REGION's `homeport credential list`",
}

// Assumption is a fact that a step rests on.
type Assumption struct {
	Fact   Fact
	Region pb.Region
}

func (a Assumption) String() string {
	return strings.ReplaceAll(sentences[a.Fact], "REGION", a.Region.Name())
}

func ofBoth(fact Fact) []Assumption { return []Assumption{{fact, pb.East}, {fact, pb.West}} }

// about fills a sentence in with a region's name, and then the other's.
func about(region pb.Region, format string) string {
	return fmt.Sprintf(format, region.Name(), region.Other().Name())
}
