package rules

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// DescribeItem shows an item without its operations.
func (s *Source) DescribeItem(name []byte, item *shardpb.Item, now present) *pb.StrandedWrite {
	w := item.Write
	described := &pb.StrandedWrite{
		Id: ledger.IDSpelling.EncodeToString(name), Kind: KindName(w.Kind), Tenant: w.Tenant, Epoch: w.Epoch,
		Seq: w.Seq, Token: ledger.PositionOf(item).Token(w.Tenant),
		IdempotencyKey: w.IdempotencyKey, State: item.State, Term: ownership.Term(item.StrandedBy).Number(),
		WrittenUnixMs: w.UnixMs, ResolvedBy: item.ResolvedBy, ResolvedUnixMs: item.ResolvedUnixMs, Emptied: item.Emptied,
		RemadeBy: item.RemadeBy,
		Resolves: w.Resolves,
	}
	described.OutcomeUnknown = ledger.IsRescued(item)
	if described.OutcomeUnknown {
		described.Token, described.MayBeInForce = "", item.MayBeInForce
	}
	if ledger.IsCreation(item) {
		described.Home = HomeOf(item)
	} else {
		described.BeforeUnknown, described.Incomplete = w.Undo == nil && !item.Emptied, w.Incomplete
	}
	if item.State == ledger.Open {
		v := s.Judge(item, now)
		described.Conflict, described.ConflictKey = v.Conflict, v.record
	}
	return described
}

// DescribeOps adds a write's documents, beside its records as they were and as they are now.
//
// Its own are always shown: they are within the limits of a commit, and the ledger has the only copy.
// The others need a bound, since a thousand small operations may have had a megabyte put under each
// key since. The current documents are the first to go, as they can be read from their records.
func (s *Source) DescribeOps(described *pb.StrandedWrite, item *shardpb.Item) {
	s.LoadParts(item)
	w := item.Write
	asked, askedBytes := s.describeAsked(w)
	described.Asked = asked
	room := limits.StrandedContextBytes - askedBytes
	described.Incomplete = described.Incomplete || w.Incomplete
	column := func(document func(op int) []byte) (documents [][]byte, omitted bool) {
		documents = make([][]byte, len(w.Ops))
		left := room
		for i := range w.Ops {
			documents[i] = document(i)
			left -= len(documents[i])
			if left < 0 {
				clear(documents)
				return documents, true
			}
		}
		room = left
		return documents, false
	}
	var before, current [][]byte
	lost := false
	before, described.BeforeOmitted = column(func(op int) []byte {
		document, found := s.documentBefore(w, op)
		lost = lost || !found
		return document
	})
	if lost { // Otherwise the record would seem not to have existed.
		clear(before)
		described.BeforeOmitted, lost = true, false
	}
	current, described.CurrentOmitted = column(func(op int) []byte {
		if stored := s.Get(s.Record(w.Tenant, w.Ops[op].Key)); !keyspace.IsStandIn(stored) {
			return s.Decompress(w.Tenant, keyspace.ParseRecord(stored).Compressed)
		}
		lost = true
		return nil
	})
	if lost { // Otherwise a record that has a stand-in would seem not to exist.
		clear(current)
		described.CurrentOmitted = true
	}
	for i, op := range w.Ops {
		described.Ops = append(described.Ops, &pb.StrandedOp{
			Key: op.Key, Before: before[i], Value: s.Decompress(w.Tenant, op.Value), Current: current[i],
			IfMatch: op.GetIfMatch(), IfAbsent: op.IfAbsent,
		})
		NameNullDocuments(described.Ops[i])
	}
	for i, op := range slices.Backward(w.Ops) {
		if IsUnknownOutcome(op) {
			described.Ops = slices.Delete(described.Ops, i, i+1)
		}
	}
	if item.State == ledger.Open && !ledger.IsCreation(item) && !described.CurrentOmitted {
		described.CurrentDigest = CurrentDigest(len(current), func(op int) []byte { return current[op] })
	}
}

func NameNullDocuments(op *pb.StrandedOp) {
	names := [...]string{"before", "value", "current"}
	for i, document := range [...][]byte{op.Before, op.Value, op.Current} {
		if string(bytes.TrimSpace(document)) == "null" {
			op.NullDocuments = append(op.NullDocuments, names[i])
		}
	}
}

// CurrentDigest names the documents that an item's records hold, so that a replay can insist on those that an operator
// was shown.
func CurrentDigest(ops int, document func(op int) []byte) string {
	sum := sha256.New()
	for op := range ops {
		text := document(op)
		sum.Write(binary.AppendUvarint(nil, uint64(len(text))))
		sum.Write(text)
	}
	return ledger.IDSpelling.EncodeToString(sum.Sum(nil)[:16])
}

// documentBefore returns what a stranded write's operation overwrote. A salvaged write may not know. It reports
// false if the document was too much to keep, or only an earlier item had it and that item is emptied or lost.
func (s *Source) documentBefore(w *shardpb.Entry, op int) (document []byte, found bool) {
	compressed, found := s.compressedBefore(w, op)
	return s.Decompress(w.Tenant, compressed), found
}

func (s *Source) compressedBefore(w *shardpb.Entry, op int) (compressed []byte, found bool) {
	if op >= len(w.GetUndo().GetBefore()) {
		return nil, true
	}
	if hashBefore(w, op) != 0 {
		return nil, false
	}
	before, refers := Reference(w.Undo.Before[op])
	if refers {
		p := ownership.Position{Incarnation: w.Incarnation, Offset: before.Offset}
		var earlier shardpb.Item
		if !s.Load(s.Item(ledger.Name(p, &shardpb.Entry{Tenant: w.Tenant, Epoch: before.Epoch, Seq: before.Seq})), &earlier) || earlier.Emptied {
			return nil, false
		}
		s.LoadOps(&earlier)
		before.Compressed = documentLeft(earlier.Write, w.Ops[op].Key)
	}
	return before.Compressed, true
}

// HoldsAsShown reports whether stored records have the documents that a CurrentDigest names.
func (s *Source) HoldsAsShown(tenant string, stored [][]byte, digest string) bool {
	document := func(op int) []byte { return s.Decompress(tenant, keyspace.ParseRecord(stored[op]).Compressed) }
	lost := func(r []byte) bool {
		return keyspace.IsStandIn(r) || s.LacksDictionary(tenant, keyspace.ParseRecord(r).Compressed)
	}
	return !slices.ContainsFunc(stored, lost) && digest == CurrentDigest(len(stored), document)
}

// KindName is for clients, to whom a claim is a part of its takeover.
func KindName(k shardpb.Kind) string {
	if k == shardpb.Kind_KIND_CLAIM {
		k = shardpb.Kind_KIND_TAKEOVER
	}
	return strings.ToLower(strings.TrimPrefix(k.String(), "KIND_"))
}
