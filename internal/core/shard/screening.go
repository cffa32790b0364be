package shard

import (
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Release 0.3.0 makes two kinds of write that must be refused: an add beneath a condition that fails (rework.go), and
// the retry of a write that 0.2.0 let another tenant's commit resolve (resolves.go). Until an upgrade is finished,
// replicas must apply commands as that release does. So a leader first rehearses each command that could make such a
// write, and proposes only what the rehearsal allows.

// refusesStrictly reports whether those writes are refused.
func (s *source) refusesStrictly() bool { return s.rehearsing || s.Allows(release.Rolling) }

// itemsScreenedPerStep bounds a step of a bulk replay while it has to be screened.
const itemsScreenedPerStep = 256

// Screening is what a leader has found out about a request before it proposes that.
type Screening struct {
	// Refusal is the request's answer, if it must not be proposed.
	Refusal *pb.Error

	// digest names the documents on which a forced replay was rehearsed.
	digest string
	// A step of a bulk replay may take so many items, or has to pass over one.
	items    uint32
	passOver []byte
}

// NeedsScreening reports whether a request has to go through Screen. It runs on the loop.
func (s *Shard) NeedsScreening(request *pb.Request) bool {
	if s.Level() >= release.Rolling {
		return false
	}
	if commit := request.GetCommit(); commit != nil {
		return s.state.StrandedStates&displacedBit != 0 && (commit.IdempotencyKey != nil || len(commit.Resolves) > 0)
	}
	return request.GetReplayStep() != nil || request.GetResolve() != nil && !request.GetResolve().Discard
}

// Screen rehearses a request. It blocks, and is safe from any goroutine.
func (s *readable) Screen(request *pb.Request) Screening {
	var found Screening
	screened := false
	s.look(func(r *reading) {
		r.atOneMoment(func() {
			if h := r.rehearse(); h != nil {
				h.scope = request.Scope
				found, screened = h.screen(request)
			}
		})
	})
	if !screened {
		return Screening{Refusal: pb.Errorf(pb.Code_CODE_UNAVAILABLE,
			"shard %d cannot read all that this depends on; try again, or finish the upgrade", s.ID)}
	}
	return found
}

func (h *rehearsal) screen(request *pb.Request) (found Screening, screened bool) {
	switch body := request.Body.(type) {
	case *pb.Request_Commit:
		found = h.screenCommit(body.Commit)
	case *pb.Request_ReplayStep:
		found = h.screenStep(body.ReplayStep)
	case *pb.Request_Resolve:
		name, _, _ := ledger.ParseID(body.Resolve.Id)
		item := h.openItem(name)
		if item == nil || !h.mayBeMisjudged(item) {
			return Screening{}, true // If the item is damaged, its replay has the same trouble.
		}
		found = h.screenReplay(item, body.Resolve)
	}
	return found, h.Err == nil
}

// mayBeMisjudged reports whether 0.3.0 might replay an item that must be refused.
func (h *rehearsal) mayBeMisjudged(item *shardpb.Item) bool {
	h.LoadOps(item)
	return h.hasDisplaced() || h.addsUnderCondition(item.Write)
}

func (h *rehearsal) screenCommit(r *pb.CommitRequest) Screening {
	if h.outOfScope(r.Tenant) != nil || h.findIdempotencyRecord(r.Tenant, r.GetIdempotencyKey()) != nil {
		return Screening{} // Its answer is decided before the ledger is asked.
	}
	return Screening{Refusal: h.resolver.ledger.judgeResolves(h.change, r, keyspace.Fingerprint(r.Ops, r.Resolves...))}
}

// screenReplay ties force to the records that it has seen, since a client may yet write them before the replay.
func (h *rehearsal) screenReplay(item *shardpb.Item, r *pb.ResolveRequest) Screening {
	var found Screening
	if w := item.Write; r.Force && h.addsUnderCondition(w) {
		found.digest = currentDigest(len(w.Ops), func(op int) []byte {
			return h.Decompress(w.Tenant, keyspace.ParseRecord(h.Get(h.Record(w.Tenant, w.Ops[op].Key))).Compressed)
		})
	}
	h.dry = true
	found.Refusal = h.resolver.resolve(h.change, &shardpb.Resolve{Request: r}, h.scope).Response.GetError()
	return found
}

// screenStep ends a step before the first item that must be refused, and that 0.3.0 might replay.
func (h *rehearsal) screenStep(step *pb.ReplayStep) Screening {
	names, _ := h.itemsOfStep(&shardpb.ReplayClean{Step: step, Items: itemsScreenedPerStep})
	for i, name := range names {
		if i > 0 && !h.canGoOn() {
			return Screening{items: uint32(i)}
		}
		item := h.openItem(name)
		if item == nil || h.beingDeleted(item.Write.Tenant) {
			continue
		}
		if h.authority(item.Write.Tenant).Owner != h.here { // The step ends here by itself.
			return Screening{items: uint32(i) + 1}
		}
		doubtful := h.mayBeMisjudged(item)
		switch refusal := h.replay(item, false); {
		case refusal == nil || !doubtful:
		case i == 0:
			return Screening{passOver: name}
		default:
			return Screening{items: uint32(i)}
		}
	}
	return Screening{items: uint32(max(len(names), 1))}
}

// ProposeScreened is Propose for a replay, or a step of a bulk replay, that Screen has not refused.
func (s *Shard) ProposeScreened(c *shardpb.Command, found Screening, done func(Result)) {
	if replay := c.GetResolve(); replay != nil && replay.Request.IfCurrent == nil {
		replay.Request = replay.Request.CloneVT()
		replay.Request.IfCurrent = pb.NilIfEmpty(found.digest)
	}
	if step := c.GetReplayClean(); step != nil {
		step.Items = min(step.Items, found.items)
		if found.passOver != nil {
			step.Step = step.Step.CloneVT()
			step.Step.From = append(found.passOver, 0)
		}
	}
	s.Propose(c, func(result Result) {
		if made := result.Response.GetReplayedStep(); made != nil && found.passOver != nil {
			made.Conflicting++
		}
		done(result)
	})
}
