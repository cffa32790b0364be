package shard

import (
	"slices"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// TenantOfStranded returns the tenant of the ledger's item with this id.
func TenantOfStranded(id string) (string, bool) {
	_, tenant, ok := ledger.ParseID(id)
	return tenant, ok
}

// CompareStranded orders the ids of a tenant's items as the ledger lists them: in the order they were written.
func CompareStranded(a, b string) int {
	first, _, _ := ledger.ParseID(a)
	second, _, _ := ledger.ParseID(b)
	return slices.Compare(first, second)
}

// EmptyStep is like UndoStep, for as long as EmptyingDue.
func (s *Shard) EmptyStep(items uint32) *shardpb.Command {
	step := newStep(items)
	step.ShortOfRoom = s.emptiesEarly()
	return &shardpb.Command{Body: &shardpb.Command_EmptyStep{EmptyStep: step}}
}

// EmptyingDue reports whether closed items may have had their time.
func (s *Shard) EmptyingDue() bool {
	return apply.AwaitsEmptying(s.state) && apply.EmptyingDue(s.state, s.emptiesEarly())
}

// emptiesEarly also holds for the rest of a pass through the ledger, though its first steps have freed some room.
func (s *Shard) emptiesEarly() bool {
	return s.Level() >= release.Rolling && (len(s.state.EmptyFrom) > 0 || s.Space().Short())
}

// NeedsScreening reports whether a request has to go through Screen. It runs on the loop.
func (s *Shard) NeedsScreening(request *pb.Request) bool {
	if s.Level() >= release.EveryOverrideMarked {
		return false
	}
	if commit := request.GetCommit(); commit != nil {
		mayRetryDisplaced := s.Level() < release.Rolling && s.state.StrandedStates&apply.DisplacedBit != 0
		return mayRetryDisplaced && (commit.IdempotencyKey != nil || len(commit.Resolves) > 0)
	}
	return request.GetReplayStep() != nil || request.GetResolve() != nil && !request.GetResolve().Discard
}

// tally counts the replays, discards and steps of bulk replays that this replica has proposed, and those of them that
// have been applied or given up.
type tally struct{ proposed, ended uint64 }

// decisionCounts keeps tenants apart by a hash of their names, since a decision changes only its own tenant's ledger.
// Otherwise a run of one tenant's replays would leave another's no moment for its own.
type decisionCounts struct {
	all, ofEveryTenant tally
	byTenant           [64]tally
}

// of returns the tally of a tenant's own decisions, or of the steps that go through every tenant if the name is empty.
func (d *decisionCounts) of(tenant string) *tally {
	if tenant == "" {
		return &d.ofEveryTenant
	}
	return &d.byTenant[xxh3.HashString(tenant)%uint64(len(d.byTenant))]
}

// count counts a decision, which ends when the function that it returns is called.
func (d *decisionCounts) count(tenant string, done func(Result)) func(Result) {
	own := d.of(tenant)
	own.proposed++
	d.all.proposed++
	return func(result Result) {
		own.ended++
		d.all.ended++
		done(result)
	}
}

// bearingOn returns the tally of the decisions that may change a tenant's ledger, or any tenant's if the name is empty.
func (d *decisionCounts) bearingOn(tenant string) tally {
	if tenant == "" {
		return d.all
	}
	own := d.of(tenant)
	return tally{own.proposed + d.ofEveryTenant.proposed, own.ended + d.ofEveryTenant.ended}
}

// DecisionsEnded is for the Screening of a request. It must be asked before the screening reads anything.
func (s *Shard) DecisionsEnded(request *pb.Request) uint64 {
	tenant := request.GetReplayStep().GetTenant()
	if replay := request.GetResolve(); replay != nil {
		tenant, _ = TenantOfStranded(replay.Id)
	}
	return s.decisions.bearingOn(tenant).ended
}

// ProposeScreened is Propose for a replay, or a step of a bulk replay, that Screen has not refused.
func (s *Shard) ProposeScreened(c *shardpb.Command, found apply.Screening, done func(Result)) {
	tenant, _ := replayedTenant(c)
	if found.Doubtful && found.DecisionsEnded != s.decisions.bearingOn(tenant).proposed {
		done(apply.Refused(pb.Errorf(pb.Code_CODE_UNAVAILABLE,
			"shard %d makes one such replay of a tenant at a time until the upgrade is finished; try again", s.ID)))
		return
	}
	if replay := c.GetResolve(); replay != nil && replay.Request.IfCurrent == nil {
		replay.Request = replay.Request.CloneVT()
		replay.Request.IfCurrent = pb.NilIfEmpty(found.Digest)
	}
	if step := c.GetReplayClean(); step != nil {
		step.Items = min(step.Items, found.Items)
		if found.PassOver != nil {
			step.Step = step.Step.CloneVT()
			step.Step.From = append(found.PassOver, 0)
		}
	}
	s.Propose(c, func(result Result) {
		if made := result.Response.GetReplayedStep(); made != nil && found.PassOver != nil {
			made.Conflicting++
		}
		done(result)
	})
}
