// Package cause says which faults explain which alarms. `homeport bench`, `homeport record` and the fault tests all
// fail on an alarm that none of their faults explains, since a sound cluster that cries wolf has a bug.
package cause

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"tidewell.dev/homeport/internal/alarm"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Faults is a set of the kinds of thing that are done to a cluster.
type Faults uint32

// The kinds of fault. One act may be several: a region that is killed and wiped is RegionDown and LostDisks.
const (
	// NodeDown says that a node is killed, frozen, restarted or parted from the other nodes of its region.
	NodeDown Faults = 1 << iota
	// Cut says that the regions cannot reach each other, in one direction or both.
	Cut
	// WitnessAway says that the witness is killed, frozen or out of reach.
	WitnessAway
	// NoWitness says that no one process of the witness runs throughout: there is none, or it is restarted.
	NoWitness
	// RegionDown says that a region, or most of it, is down or cut off from all else, or is failed over by an order.
	RegionDown
	// Blackout says that both regions are down at once, or that a region's machines reboot.
	Blackout
	// LostDisk says that a node comes back with an empty or old disk.
	LostDisk
	// LostDisks says that most replicas of some shard do.
	LostDisks
	// Word says that an operator vouches for a region, or confirms one down.
	Word
	// FalseWord says that such a word is untrue, or that a region's clocks stop while it is frozen.
	FalseWord
	// Damage says that a node's files are changed, or cannot be read.
	Damage
	// FullDisk says that a disk fills, or a log passes its budget.
	FullDisk
	// Copies says that a node is started on a second machine while its first one still exists.
	Copies
	// Mismatch says that nodes have different settings or releases.
	Mismatch
	// Overload says that the nodes are given more work than their machines can do.
	Overload
)

// Outages are the faults that destroy nothing, and need no operator.
const Outages = NodeDown | Cut | WitnessAway | RegionDown

// Unannounced returns the faults that are assumed when somebody else makes them. With two sites, every takeover needs
// an operator's word.
func Unannounced(twoSites bool) Faults {
	if twoSites {
		return Outages | LostDisk | NoWitness | Word
	}
	return Outages | LostDisk
}

const (
	// forgetting are the faults after which a region cannot be sure of its disks.
	forgetting = Blackout | LostDisks | Copies
	// away are the faults that leave a region alone for a time.
	away = RegionDown | forgetting | Word | FalseWord
	// silence are the faults that keep some node from answering.
	silence = away | NodeDown | LostDisk | Damage | FullDisk | Mismatch | Overload
)

// explainedBy has the faults of which any one explains an alarm. Nothing explains an alarm that has no row.
var explainedBy = map[alarm.Code]Faults{
	alarm.LinkDown:              silence | Cut,
	alarm.LinkStalled:           silence | Cut,
	alarm.TenantsInTransit:      silence | Cut,
	alarm.DirectoryHeld:         silence | Cut,
	alarm.WitnessDown:           silence | WitnessAway | NoWitness,
	alarm.WitnessRefuses:        silence | WitnessAway | NoWitness,
	alarm.AwaitingConfirmation:  silence,
	alarm.NoLeader:              silence,
	alarm.NoSecondReplica:       silence,
	alarm.NoGrant:               silence,
	alarm.NodesApart:            silence,
	alarm.NodeSick:              silence &^ Overload, // A node that is only busy is not sick.
	alarm.MoveStuck:             silence,
	alarm.TakenOver:             away,
	alarm.OutageUndelivered:     away,
	alarm.StrandedWrites:        away,
	alarm.KeysInDoubt:           away,
	alarm.PeerShardSilent:       away,
	alarm.CredentialsUnrecorded: away | FullDisk,
	alarm.Reseeding:             away | Damage | FullDisk,
	alarm.ReplicaAwaited:        forgetting | Damage,
	alarm.PossibleLoss:          forgetting | Word | FalseWord | Damage,
	alarm.EpochsUnproved:        forgetting | Word | FalseWord,
	alarm.RivalMachines:         forgetting,
	alarm.DirectoryIgnored:      LostDisks | Copies,
	alarm.ShardsEmpty:           LostDisks,
	alarm.OnlyCopy:              forgetting | Damage,
	alarm.WordUnverified:        Word | FalseWord,
	alarm.WritersOverlapped:     FalseWord,
	alarm.DuplicateNode:         Copies,
	alarm.DamageUnrepaired:      Damage,
	alarm.FilesKept:             Damage,
	alarm.DiskFull:              FullDisk,
	alarm.LogOverBudget:         FullDisk,
	alarm.BacklogFilling:        FullDisk,
	alarm.RejoinBlocked:         FullDisk,
	alarm.NoRoomToRebuild:       FullDisk,
	alarm.ReseedBlocked:         FullDisk | Damage,
	alarm.TakeoverUnrecorded:    FullDisk | Damage,
	alarm.SettingsDiffer:        Mismatch,
	alarm.ReleaseMismatch:       Mismatch,

	// Only a bug makes a shard halt, or a replica differ.
	alarm.ShardHalted:    0,
	alarm.ReplicaDiffers: 0,

	pb.WaitRegionUnconfirmed: away,
	pb.WaitShardUnconfirmed:  away,
	pb.WaitLeaseLapsed:       away,
	pb.WaitTokensRefused:     away,
	pb.WaitBothForgot:        forgetting,
	pb.WaitPredecessorMayRun: forgetting,
	pb.WaitVotersMissing:     away,
	pb.WaitNodeNeeded:        away,
	pb.WaitDisksHang:         silence,
	pb.WaitWitnessAwaited:    forgetting,
	pb.WaitCredentialsFrozen: forgetting,
	pb.WaitTakeoverHeldBack:  forgetting | Word,
	pb.WaitForked:            LostDisks | Copies,
	pb.WaitRivalFounding:     LostDisks | Copies,
	pb.WaitNotFounded:        LostDisks,
	pb.WaitFoundersMissing:   LostDisks | LostDisk,
	pb.WaitDamaged:           Damage,
}

// fleeting are the alarms that say only that some process has just now not answered. A planned change of leader raises
// them for a moment, and so does a pause of the machine that runs the cluster. They need a fault only if they last.
var fleeting = []alarm.Code{
	alarm.NoLeader, alarm.NoSecondReplica, alarm.NoGrant, alarm.NodesApart,
	alarm.LinkDown, alarm.LinkStalled, alarm.WitnessDown,
}

// A fleeting alarm lasts once it has been in every status of its region for so long, and in so many of them.
const (
	lastingTime     = 3 * time.Second
	lastingStatuses = 5
)

var byName = map[string]Faults{
	"node-down":    NodeDown,
	"cut":          Cut,
	"witness-away": WitnessAway,
	"no-witness":   NoWitness,
	"region-down":  RegionDown,
	"blackout":     Blackout,
	"lost-disk":    LostDisk,
	"lost-disks":   LostDisks,
	"word":         Word,
	"false-word":   FalseWord,
	"damage":       Damage,
	"full-disk":    FullDisk,
	"copies":       Copies,
	"mismatch":     Mismatch,
	"overload":     Overload,
}

// Names returns the names of the faults, in the order of the alphabet.
func (f Faults) Names() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(byName)), func(name string) bool { return f&byName[name] == 0 })
}

func (f *Faults) String() string { return strings.Join(f.Names(), ",") }

// Set adds the faults of a list such as "damage,full-disk". With String and Type it makes Faults a flag.
func (f *Faults) Set(list string) error {
	for name := range strings.SplitSeq(list, ",") {
		if byName[name] == 0 {
			return fmt.Errorf("%q is none of %s", name, strings.Join((^Faults(0)).Names(), ", "))
		}
		*f |= byName[name]
	}
	return nil
}

// Type names the flag's value in a command's help.
func (*Faults) Type() string { return "kinds" }
