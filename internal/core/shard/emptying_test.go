package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// waitAndEmpty lets some hours pass, with the outbox delivered so far, and then does as the mirror would.
func (l *lone) waitAndEmpty(hours int, delivered uint64) {
	l.do(l.Tick(&shardpb.Tick{Term: l.ShardState().Term, ElapsedMs: uint64(hours) * uint64(time.Hour.Milliseconds()), RetentionMs: 1 << 40, Delivered: delivered}))
	for l.EmptyingDue() {
		l.do(l.EmptyStep(1))
	}
}

// ledgerHolds reports whether the ledger's keys have either stranded document.
func (l *lone) ledgerHolds() (holds bool) {
	src := l.source(l.Group.Store())
	for _, t := range []schema.Table{schema.Ledger, schema.ItemParts} {
		start, end := src.Table(t)
		src.Scan(start, end, func(_, value []byte) bool {
			holds = holds || t == schema.ItemParts || strings.Contains(string(value), "secret")
			return true
		})
	}
	return holds
}

func TestClosedItemsGiveUpTheirDocumentsOnceNothingCanNeedThem(t *testing.T) {
	for _, stranded := range []bool{false, true} {
		t.Run(fmt.Sprint("the entry is stranded: ", stranded), func(t *testing.T) {
			east, west := peerShards(t)
			kept := func(when string) {
				t.Helper()
				if item := west.ledger()[0]; item.Emptied || string(item.Ops[0].Value) != `"secret"` {
					t.Fatalf("%s, the item is %v", when, item)
				}
			}
			east.put("a", `"secret"`)
			east.putAll(1, func(int) (string, string) { return strings.Repeat("b", 2*apply.LargestWholeItem), "1" })
			west.takeOver()
			east.rejoin(west)
			items := west.ledger()
			west.resolve(&pb.ResolveRequest{Id: items[0].Id})
			west.put("a", "")
			west.deliver(east, west.ShardState().Outbox.End)
			west.waitAndEmpty(25, east.ShardState().Inbox.End)
			kept("while another is open")

			west.discard(items[1])
			west.waitAndEmpty(25, east.ShardState().Inbox.End)
			kept("while the discard could be stranded")
			west.deliver(east, west.ShardState().Outbox.End)
			west.waitAndEmpty(23, east.ShardState().Inbox.End)
			kept("within a day")

			if west.waitAndEmpty(1, east.ShardState().Inbox.End); stranded {
				east.takeOverIn(3)
				west.rejoin(east)
			}
			west.deliver(east, west.ShardState().Outbox.End)
			got := east.ledger()
			if east.ledgerHolds() || west.ledgerHolds() || fmt.Sprint(got) != fmt.Sprint(west.ledger()) {
				t.Fatalf("the ledgers are %v and %v", got, west.ledger())
			}
			if !got[0].Emptied || got[0].State != ledger.Replayed || got[1].State != ledger.Discarded || got[1].Incomplete || got[1].BeforeUnknown {
				t.Fatalf("the items are %v", got)
			}
		})
	}
}

// The second write does not keep what it overwrote, but refers to the first's item.
func TestAnItemDoesNotCallARecordAbsentOnceTheItemBeforeItIsEmptied(t *testing.T) {
	east, west := peerShards(t)
	east.put("a", `"the first document, which is longer than a reference to it"`)
	east.put("a", "2")
	west.takeOver()
	east.rejoin(west)
	for _, item := range west.ledger() {
		west.discard(item)
	}
	west.deliver(east, west.ShardState().Outbox.End)
	delivered := east.ShardState().Inbox.End
	west.waitAndEmpty(1, delivered)
	west.do(west.Tick(&shardpb.Tick{Term: west.ShardState().Term, ElapsedMs: 25 * 3_600_000, RetentionMs: 1 << 40, Delivered: delivered}))
	west.do(west.EmptyStep(1))
	if items := west.ledger(); !items[0].Emptied || items[1].Emptied || !items[1].BeforeOmitted {
		t.Fatalf("the items are %v", items)
	}
}

// The list is that of a disk of East which has trimmed the delete, and returns after the item has given up its operations.
func TestADeleteWhoseItemWasEmptiedIsNotFiledAgain(t *testing.T) {
	east, west := peerShards(t)
	east.put("a", "1")
	east.deliver(west, east.ShardState().Outbox.End)
	east.put("a", "")
	list := &shardpb.Item{Keys: &shardpb.KeyList{}, Known: east.ShardState().CloneVT()}
	west.takeOver()
	east.rejoin(west)
	west.discard(west.ledger()[0])
	west.deliver(east, west.ShardState().Outbox.End)
	west.waitAndEmpty(25, east.ShardState().Inbox.End)
	west.waitAndEmpty(25, east.ShardState().Inbox.End)
	var deletes []*shardpb.Item
	read := west.Look(func(r *reads.Reading) { deletes, _ = r.LostDeletes([]*shardpb.Item{list}) })
	if !read || !west.ledger()[0].Emptied || len(deletes) > 0 {
		t.Fatalf("the ledger is %v, and would get %v", west.ledger(), deletes)
	}
}
