package apply

import (
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Release 0.3.0 makes three kinds of write that must be refused:
//
//   - An add beneath a condition that fails (rules/ledger_rework.go).
//   - A write that checks the ETag of a stranded write, which was made again with another result (the same file).
//   - The retry of a write that 0.2.0 let another tenant's commit resolve (rules/ledger_resolves.go).
//
// Release 0.4.0 makes four others:
//
//   - An add whose guard rests on an override that it did not mark (rules/ledger_overrides.go).
//   - A write that undoes what another branch's guarded add has left (the same file).
//   - A stranded replay whose verdict of `quota` hides the conflict of its original (rules/ledger_verdict.go).
//   - A replay that closes an equal write of the same millisecond (rules/ledger_twins.go).
//
// Until an upgrade is finished, replicas must apply commands as the earlier release does. So a leader first rehearses
// each command that could make such a write, and proposes only what the rehearsal allows, and only if no other decision
// on the ledger has come between.

// itemsScreenedPerStep bounds a step of a bulk replay while it has to be screened.
const itemsScreenedPerStep = 256

// Screening is what a leader has found out about a request before it proposes that.
type Screening struct {
	// Refusal is the request's answer, if it must not be proposed.
	Refusal *pb.Error

	// Doubtful says that the request may be proposed only on the ledger that was rehearsed. DecisionsEnded is how many
	// decisions the leader had seen to their end before that.
	Doubtful       bool
	DecisionsEnded uint64

	// Digest names the documents on which a forced replay was rehearsed.
	Digest string
	// A step of a bulk replay may take so many items, or has to pass over one.
	Items    uint32
	PassOver []byte
}

func (h *Rehearsal) Screen(request *pb.Request) (found Screening, screened bool) {
	switch body := request.Body.(type) {
	case *pb.Request_Commit:
		found = h.screenCommit(body.Commit)
	case *pb.Request_ReplayStep:
		found = h.screenStep(body.ReplayStep)
		found.Doubtful = true
	case *pb.Request_Resolve:
		name, _, _ := ledger.ParseID(body.Resolve.Id)
		item := h.OpenItem(name)
		if item != nil && h.HasOpenTwin(item) {
			return Screening{Refusal: pb.Errorf(pb.Code_CODE_PRECONDITION_FAILED, "the ledger has an equal write of the "+
				"same millisecond, which this replay would close unmade; finish the upgrade, and then replay both")}, true
		}
		awaitsKey := item != nil && !body.Resolve.Force && h.AwaitsExpiredKey(item, h.Change)
		if item == nil || !awaitsKey && !h.mayBeMisjudged(item) {
			return Screening{}, true // If the item is damaged, its replay has the same trouble.
		}
		found = h.screenReplay(item, body.Resolve)
		if awaitsKey && found.Refusal == nil {
			found.Refusal = errAwaitsExpiredKey()
		}
		found.Doubtful = true
	}
	return found, h.Err == nil
}

// mayBeMisjudged reports whether the rules of the shard's level might replay an item that must be refused.
func (h *Rehearsal) mayBeMisjudged(item *shardpb.Item) bool {
	h.LoadOps(item)
	amidBranches := len(h.WatchOf(item.Write.Tenant).Forks) > 1
	return amidBranches || h.GuardsAdd(item.Write) ||
		!h.Allows(release.Rolling) && (h.HasDisplaced() || h.ChecksETag(item.Write))
}

// errAwaitsExpiredKey holds back a clean replay, which the rules of the shard's level would call a conflict.
func errAwaitsExpiredKey() *pb.Error {
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "another write's use of a stranded write's idempotency key has expired, "+
		"and is dropped within 16 minutes; try again then, or finish the upgrade")
}

func (h *Rehearsal) screenCommit(r *pb.CommitRequest) Screening {
	if h.outOfScope(r.Tenant) != nil || h.FindIdempotencyRecord(r.Tenant, r.GetIdempotencyKey()) != nil {
		return Screening{} // Its answer is decided before the ledger is asked.
	}
	return Screening{Refusal: h.Resolver.ledger.judgeResolves(h.Change, r, keyspace.Fingerprint(r.Ops, r.Resolves...))}
}

// screenReplay ties force to the records that it has seen, if the replay will not look at its conditions again. A
// client may yet write those records.
func (h *Rehearsal) screenReplay(item *shardpb.Item, r *pb.ResolveRequest) Screening {
	var found Screening
	if w := item.Write; r.Force && !h.Allows(release.Rolling) && h.AddsUnderCondition(w) {
		found.Digest = rules.CurrentDigest(len(w.Ops), func(op int) []byte {
			return h.Decompress(w.Tenant, keyspace.ParseRecord(h.Get(h.Record(w.Tenant, w.Ops[op].Key))).Compressed)
		})
	}
	h.dry = true
	found.Refusal = h.Resolver.resolve(h.Change, &shardpb.Resolve{Request: r}, h.Scope).Response.GetError()
	if MayAdviseForce(r, found.Refusal) {
		found.Refusal = h.Explain(ledger.NameOf(item), found.Refusal)
	}
	return found
}

// screenStep ends a step before the first item that must be refused, and that might be misjudged.
func (h *Rehearsal) screenStep(step *pb.ReplayStep) Screening {
	names, _ := h.itemsOfStep(&shardpb.ReplayClean{Step: step, Items: itemsScreenedPerStep})
	for i, name := range names {
		if i > 0 && (!h.CanGoOn() || !h.IsSmall()) {
			return Screening{Items: uint32(i)}
		}
		item := h.OpenItem(name)
		if item == nil || h.beingDeleted(item.Write.Tenant) {
			continue
		}
		if h.authority(item.Write.Tenant).Owner != h.Here { // The step ends here by itself.
			return Screening{Items: uint32(i) + 1}
		}
		doubtful, awaitsKey := h.mayBeMisjudged(item), h.AwaitsExpiredKey(item, h.Change)
		switch refusal := h.Replay(item, false); {
		case refusal == nil && awaitsKey && i == 0:
			return Screening{Refusal: errAwaitsExpiredKey()}
		case refusal == nil && awaitsKey:
			return Screening{Items: uint32(i)}
		case refusal == nil || !doubtful:
		case i == 0:
			return Screening{PassOver: name}
		default:
			return Screening{Items: uint32(i)}
		}
	}
	return Screening{Items: uint32(max(len(names), 1))}
}
