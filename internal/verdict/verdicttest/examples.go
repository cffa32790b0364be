// Package verdicttest has a cluster's statuses for each finding of package verdict. That package's tests check the
// verdict on each, and test/console checks that the console and `homeport status` both give it.
package verdicttest

import (
	"tidewell.dev/homeport/internal/alarm"
	"tidewell.dev/homeport/internal/node/auth"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

type status = pb.StatusResponse

// Example is a change to a healthy cluster, and what its verdict must then have.
type Example struct {
	Name, Runbook string
	Well          bool
	change        func(east, west *status)
}

// Answer is a region's status, or else its refusal. A region that is silent has neither.
type Answer struct {
	Status  *pb.StatusResponse
	Refusal *pb.Error
}

// An example gives a region one of these states to say that it gives no status.
const silent, cannotJudge = "silent", "cannot judge"

// Answers returns what each region says when it is asked for its status.
func (e Example) Answers() map[pb.Region]Answer {
	healthy := func(region pb.Region) *status {
		return &status{Region: region, State: "serving", Term: 1, Witness: "up", Link: &pb.Link{Up: true}}
	}
	east, west := healthy(pb.East), healthy(pb.West)
	e.change(east, west)
	answers := map[pb.Region]Answer{}
	for _, r := range []*status{east, west} {
		switch r.State {
		case silent:
			answers[r.Region] = Answer{}
		case cannotJudge:
			answers[r.Region] = Answer{Refusal: pb.Errorf(pb.Code_CODE_UNAVAILABLE, auth.CannotJudge)}
		default:
			answers[r.Region] = Answer{Status: r}
		}
	}
	return answers
}

func raise(r *status, code alarm.Code) {
	r.Alarms = append(r.Alarms, code.Sayf("the alarm's own words"))
}

func wait(r *status, code string) {
	r.State = "fenced"
	r.Waits = append(r.Waits, &pb.Wait{Code: code})
}

func cut(east, west *status) {
	east.Link.Up = false
	west.Link.Up = false
}

// deposeEast has West take over, and leaves East in this state.
func deposeEast(east, west *status, state string) {
	east.State = state
	east.Deposed = pb.East
	west.Deposed = pb.East
}

// Examples has at least one for each finding.
var Examples = []Example{
	{"all is well", "", true, func(_, _ *status) {}},
	{"tenants are away from home", "", true, func(_, west *status) { west.TenantsAway = 1200 }},
	{"both regions raise an alarm", "", true, func(east, west *status) {
		raise(east, alarm.WritersOverlapped)
		raise(west, alarm.WritersOverlapped)
	}},
	{"a node is down", "disk-lost", true, func(east, _ *status) { east.NodesSilent = []string{"east-1"} }},
	{"a node is sick", "node-sick", true, func(east, _ *status) { raise(east, alarm.NodeSick) }},
	{"a move is stuck", "node-sick", true, func(east, _ *status) { raise(east, alarm.MoveStuck) }},
	{"replicas are behind", "disk-lost", true, func(east, _ *status) { east.CopiesBehind = 3 }},
	{"settings differ", "settings-differ", true, func(east, _ *status) { raise(east, alarm.SettingsDiffer) }},
	{"the witness refuses", "witness-gone", true, func(_, west *status) { raise(west, alarm.WitnessRefuses) }},
	{"the witness is gone", "witness-gone", true, func(_, west *status) { west.Witness = "down" }},
	{"writes may have been lost", "possible-loss", true, func(_, west *status) { west.LossesOpen = 1 }},
	{"writes are stranded", "reconciling", true, func(east, _ *status) { east.StrandedOpen = 3 }},

	{"the cluster is new", "needs-a-human", false, func(east, west *status) {
		wait(east, pb.WaitNotFounded)
		wait(west, pb.WaitNotFounded)
	}},
	{"a founder is missing", "needs-a-human", false, func(_, west *status) { wait(west, pb.WaitFoundersMissing) }},
	{"a node is needed", "needs-a-human", false, func(east, _ *status) { wait(east, pb.WaitNodeNeeded) }},
	{"releases do not match", "release-mismatch", false, func(_, west *status) { raise(west, alarm.ReleaseMismatch) }},
	{"the link is cut", "link-cut", false, cut},
	{"a cut caught a move", "tenants-in-transit", false, func(east, west *status) {
		cut(east, west)
		west.TenantsInTransit = 1
	}},
	{"a disk is full", "disk-filling", false, func(_, west *status) { raise(west, alarm.DiskFull) }},
	{"a disk is full during a rejoin", "disk-filling", false, func(east, west *status) {
		deposeEast(east, west, "rejoining")
		raise(east, alarm.DiskFull)
	}},
	{"a re-seed does not fit", "disk-filling", false, func(east, west *status) {
		deposeEast(east, west, "rejoining")
		raise(east, alarm.ReseedBlocked)
	}},
	{"a ledger does not fit", "disk-filling", false, func(east, west *status) {
		deposeEast(east, west, "rejoining")
		raise(west, alarm.RejoinBlocked)
	}},
	{"a cut is filling the disks", "disk-filling", false, func(east, west *status) {
		cut(east, west)
		raise(east, alarm.BacklogFilling)
	}},
	{"shards wait for an absent node", "disk-lost", false, func(east, west *status) {
		deposeEast(east, west, "fenced")
		east.ShardsSilent = 12
		east.NodesSilent = []string{"east-2"}
	}},
	{"only the directory waits for an absent node", "needs-a-human", false, func(east, west *status) {
		wait(east, pb.WaitVotersMissing)
		east.NodesSilent = []string{"east-2"}
		west.State = "fenced"
	}},
	{"east died while it re-seeded west", "needs-a-human", false, func(east, west *status) {
		deposeEast(east, west, silent)
		cut(east, west)
		wait(west, pb.WaitTakeoverHeldBack)
		west.State = "rejoining"
	}},
	{"west has taken over, and then lost power", "needs-a-human", false, func(east, west *status) {
		deposeEast(east, west, silent)
		cut(east, west)
		wait(west, pb.WaitRegionUnconfirmed)
	}},
	{"east is back, behind a cut", "region-back", false, func(east, west *status) {
		deposeEast(east, west, "fenced")
		cut(east, west)
	}},
	{"east is back, and cannot judge a token", "region-back", false, func(east, west *status) {
		deposeEast(east, west, cannotJudge)
	}},
	{"east has no lease, and cannot judge a token", "needs-a-human", false, func(east, west *status) {
		east.State = cannotJudge
		cut(east, west)
	}},
	{"east is rejoining", "region-back", false, func(east, west *status) { deposeEast(east, west, "rejoining") }},
	{"east has all but rejoined", "region-back", false, func(east, west *status) { deposeEast(east, west, "serving") }},
	{"east is catching up", "region-back", false, func(east, _ *status) {
		east.CatchingUp = true
		east.Link = &pb.Link{Up: true, LagSeconds: 100, CatchUpSeconds: 40}
	}},
	{"data is damaged", "damaged-data", false, func(_, west *status) { raise(west, alarm.DamageUnrepaired) }},
	{"shards have no leader, and so lag", "disk-lost", false, func(east, _ *status) {
		east.ShardsSilent = 28
		east.Link.LagSeconds = 13
	}},
	{"shards cannot commit", "disk-lost", false, func(east, _ *status) { east.ShardsStalled = 2 }},
	{"a shard has halted", "shard-halted", false, func(_, west *status) { raise(west, alarm.ShardHalted) }},
	{"the lag is unknown", "link-cut", false, func(_, west *status) { west.Link.LagUnknown = true }},
	{"west is behind", "link-cut", false, func(_, west *status) { west.Link.LagSeconds = 13 }},
	{"the one node that was asked is down", "disk-lost", false, func(east, _ *status) { east.State = silent }},
	{"east is dead, or cut off", "region-died", false, func(east, west *status) {
		east.State = silent
		cut(east, west)
	}},
	{"east is dead, and taken over", "region-died", false, func(east, west *status) {
		deposeEast(east, west, silent)
		cut(east, west)
	}},
}
