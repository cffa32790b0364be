// Package history judges a record of what clients sent and got back against the promises P1 to P6.
//
// It knows the public interface and nothing else: it imports no part of the server, and compares
// tokens, ETags and ledger ids only for equality. All times are on the one clock of whoever
// recorded, so the servers' clocks do not matter.
//
// The method: the final logs, the ledger and the acknowledgements give each tenant a trunk (the
// writes that survived, by sequence number) and branches (writes that were stranded or lost).
// Every answer in the history must then be true of some point on the trunk or on a branch.
//
// Start at Check, in check.go; report.go lists the rules. observe.go takes the final observations;
// order.go, branches.go and intent.go work out each tenant's writes; and allowances.go says which
// faults excuse what. Package market makes the requests, and package recorder sends them.
//
// A history must hold every write to the tenants that it mentions, from their creation on. The
// checks are sharpest when no two writes put the same document.
package history

import (
	"cmp"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// SafeLevel is the feature level from which a cluster has safe writes.
const SafeLevel = 4

// History is everything that one run saw. Neither list need be in order.
type History struct {
	Calls  []*Call
	Faults []*Fault
	// Expiries must be all that were made, if any index has "expire".
	Expiries []*Expiry
	// AbandonedUntil has, by a log's name, when its shard was last seen to have given up the undos of writes that the other
	// region lacks. Only the simulator can see that, and no file keeps it.
	AbandonedUntil map[string]time.Duration
	// SurvivorAt has each time at which a region was seen to be the other's survivor. Only the simulator can see that. If
	// it is nil, a region may always have been one.
	SurvivorAt map[pb.Region][]time.Duration
}

// Call is one attempt at one request. A retry is another call.
type Call struct {
	// Start is before the request was sent, and End after the answer came or the client gave up.
	Start, End time.Duration
	// Region and Node say where it was sent.
	Region  pb.Region
	Node    string
	Request *pb.Request
	// Response is nil if no answer came.
	Response *pb.Response
	// Final marks an observation made after the cluster came to rest. See Observe.
	Final bool
}

// Fault is something that was done to the cluster. Most kinds only annotate the history; the
// kinds named below change what is promised.
type Fault struct {
	Start time.Duration `json:"start"`
	// End is zero if the fault was never undone.
	End  time.Duration `json:"end,omitempty"`
	Kind string        `json:"kind"`
	// Target is a node, a region, "witness", or empty.
	Target string `json:"target,omitempty"`
}

const (
	// Cut says that nothing passed between the regions, either way, for all of Start to End.
	Cut = "cut"
	// Crash says that the node Target lost its memory at Start. It may not show less afterwards.
	Crash = "crash"
	// LostDisks says that the region Target lost, or rolled back, a majority of some shard's
	// copies, and was whole again by End. Only this excuses a loss window.
	LostDisks = "lost_disks"
	// OldDisks, beside LostDisks, says that they were rolled back. If they lack only what never crossed
	// the link they look sound, so no takeover reports the loss. It must be listed as a possible one all the same.
	OldDisks = "old_disks"
	// FalseWord says that an operator confirmed a live region down, or vouched for a deposed one,
	// and that the regions had heard each other again by End. P2 is not promised in between.
	FalseWord = "false_word"
	// GivenUp says that an operator let the other region take over from the region Target with what its disks had.
	// If those were old, what only Target had goes to the ledger, even if both once had it. P2 holds all the same.
	GivenUp = "given_up"
	// PresumedGone says that a node was started on an empty disk under `vouch-after`, while its former disk lives on.
	// A restart then lists no loss, but what only that disk has is filed all the same, in case the word was false.
	PresumedGone = "presumed_gone"
	// Rivals says that an operator had a region take over before it had rejoined the other's takeover,
	// or put back disks with a takeover on them after their region had been re-seeded without it.
	// What the losing takeover called stranded may then survive after all.
	Rivals = "rivals"
	// AbandonedLog, beside Rivals, says that the survivor Target, which was taken over in turn, may have abandoned its log. Its
	// shards then win whatever the terms. It excuses only the later rival's repeats of answers from its own history.
	AbandonedLog = "abandoned_log"
)

// overlaps reports whether the fault was in force at any time from start to end.
func (f *Fault) overlaps(start, end time.Duration) bool {
	return f.Start <= end && (f.End == 0 || start <= f.End)
}

// Code returns the code of the call's refusal, or zero if it was not refused.
func (c *Call) Code() pb.Code { return c.Response.GetError().GetCode() }

// passedOn reports whether the answer says that it is the other region's.
func (c *Call) passedOn() bool { return c.Response.GetAnsweredBy().Valid() }

// answeredBy returns the region whose replicas a read shows.
func (c *Call) answeredBy() pb.Region { return cmp.Or(c.Response.GetAnsweredBy(), c.Region) }

// OK reports whether the call was answered and not refused.
func (c *Call) OK() bool { return c.Response != nil && c.Response.GetError() == nil }

// NotApplied reports whether the answer promised that the call had and will have no effect.
func (c *Call) NotApplied() bool {
	refusal := c.Response.GetError()
	return refusal != nil && !refusal.OutcomeUnknown
}

// Tenant returns the tenant that the call names, if any.
func (c *Call) Tenant() string {
	switch body := c.Request.GetBody().(type) {
	case *pb.Request_Commit:
		return body.Commit.Tenant
	case *pb.Request_Get:
		return body.Get.Tenant
	case *pb.Request_List:
		return body.List.Tenant
	case *pb.Request_GetMany:
		return body.GetMany.Tenant
	case *pb.Request_CreateTenant:
		return body.CreateTenant.Tenant
	case *pb.Request_GetTenant:
		return body.GetTenant.Tenant
	}
	return ""
}

var regions = [...]pb.Region{pb.East, pb.West}

// writerOf returns the only region that may write under an epoch.
func writerOf(epoch uint64) pb.Region {
	if epoch%2 == 1 {
		return pb.East
	}
	return pb.West
}
