package shard

import (
	"fmt"
	"slices"
	"testing"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// attemptsStory has writes that are sent, retried and replayed through several takeovers, so that each may leave an
// item in every branch.
type attemptsStory struct {
	*ledgerStory
	orders map[*intent]modelOrder
	// sentAt says when a client sent each attempt, by its epoch and seq. A replay has the time of its item.
	sentAt map[[2]uint64]int
}

func eachAttemptsStory(t *testing.T, tell func(*attemptsStory)) {
	for seed := range *ledgerStories {
		seed += *firstStory
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &attemptsStory{newLedgerStory(t, seed), map[*intent]modelOrder{}, map[[2]uint64]int{}}
			s.owner.make(putOp("k0", stockDocument), putOp("k1", stockDocument))
			s.deliver(true)
			tell(s)
			s.deliver(true)
			s.owner.sharedTables().require(t, "in the other region", s.peer.sharedTables())
		})
	}
}

// write draws no operation that can fail, so only conflicts decide a replay.
func (s *attemptsStory) write() {
	in := &intent{number: len(s.intents) + 1, first: s.now + 1}
	s.intents = append(s.intents, in)
	put := fieldChange{putOp("k0", stockDocument), "k0/"}
	add := fieldChange{addOp("k0", "/n", 1), "k0/n/"}
	merge := fieldChange{mergeOp("k0", `{"n":0}`), "k0/n/"}
	orders := []modelOrder{
		{put}, {put}, {add}, {add}, {merge},
		{put, {addOp("k1", "/n", 1), "k1/n/"}},
		{put, {putOp("k2", "1"), "k2/"}},
		{add, {putOp("k1", stockDocument), "k1/"}},
		{{&pb.Op{Key: "k2"}, "k2/"}},
	}
	s.orders[in] = orders[s.random.IntN(len(orders))]
	s.send(in)
}

func (s *attemptsStory) send(in *intent) {
	commit := &pb.CommitRequest{Tenant: "acme", IdempotencyKey: pb.NilIfEmpty(fmt.Sprint("key-", in.number))}
	for _, change := range s.orders[in] {
		commit.Ops = append(commit.Ops, change.op.CloneVT())
	}
	s.tell("send %d: %v", in.number, commit.Ops)
	s.attempt(in, s.now, &shardpb.Command{Body: &shardpb.Command_Commit{Commit: commit}})
	s.require(s.isInForce(in), "write %d was answered %v", in.number, s.refusal)
}

func (s *attemptsStory) attempt(in *intent, sentAt int, command *shardpb.Command) (wrote bool) {
	wrote = s.apply(in, command)
	if wrote {
		tenant := s.tenant()
		s.sentAt[[2]uint64{tenant.Epoch, tenant.Seq}] = sentAt
		s.tell("  it is made at epoch %d, seq %d", tenant.Epoch, tenant.Seq)
	}
	return wrote
}

// replay fails the story if it puts a write, unforced, over a newer one that it clashes with.
func (s *attemptsStory) replay(item *pb.StrandedWrite, force bool) {
	in, sentAt := s.intentOf(item), s.sentAt[[2]uint64{item.Epoch, item.Seq}]
	s.tell("replay %d from epoch %d, seq %d; force: %v", in.number, item.Epoch, item.Seq, force)
	if !s.attempt(in, sentAt, resolveCommand(&pb.ResolveRequest{Id: item.Id, Force: force})) || force {
		return
	}
	for _, m := range s.inForce {
		missed := m.first > sentAt && s.orders[in].clashes(s.orders[m.intent])
		s.require(!missed, "the replay of write %d has put it over write %d, which is newer", in.number, m.number)
	}
}

func (s *attemptsStory) replayOneOf(items []*pb.StrandedWrite, force bool) {
	if len(items) > 0 {
		s.replay(items[s.random.IntN(len(items))], force)
	}
}

// makeNext makes the first write that is not in force, by a retry or by the replay of any of its items.
func (s *attemptsStory) makeNext() {
	if len(s.inForce) == len(s.intents) {
		return
	}
	in := s.intents[len(s.inForce)]
	items := slices.DeleteFunc(s.openItems(), func(item *pb.StrandedWrite) bool { return s.intentOf(item) != in })
	if len(items) == 0 || s.random.IntN(2) == 0 {
		s.send(in)
		return
	}
	s.replayOneOf(items, false)
	if !s.isInForce(in) { // A later attempt conflicts with a retry that was answered after it.
		s.replay(items[0], false)
	}
	s.require(s.isInForce(in), "nobody else has written, and write %d was refused: %v", in.number, s.refusal)
}

func (s *attemptsStory) upTo(most int, step func()) {
	for range s.random.IntN(most + 1) {
		step()
	}
}

func TestARunOfWritesReplaysInOrderWhateverBecameOfItsRetriesAndReplays(t *testing.T) {
	eachAttemptsStory(t, func(s *attemptsStory) {
		for range 6 {
			s.write()
		}
		for range 2 + s.random.IntN(2) {
			s.takeOver()
			s.upTo(1, s.makeNext)
			s.rejoin()
			s.upTo(1, s.makeNext)
			s.deliver(true)
			s.upTo(3, s.makeNext)
		}
		for range s.intents {
			s.makeNext()
		}
	})
}

func TestTheRestOfARunReplaysInWhateverOrderItsFirstWritesWereRetried(t *testing.T) {
	eachAttemptsStory(t, func(s *attemptsStory) {
		for range 8 {
			s.write()
		}
		s.takeOver()
		retried := s.random.Perm(2 + s.random.IntN(5))
		early := s.random.IntN(len(retried) + 1)
		for _, i := range retried[:early] {
			s.send(s.intents[i])
		}
		s.rejoin()
		for _, i := range retried[early:] {
			s.send(s.intents[i])
		}
		for _, item := range s.openItems() {
			s.replay(item, false)
			s.require(s.isInForce(s.intentOf(item)), "nobody else has written, and a replay was refused: %v", s.refusal)
		}
	})
}

func TestRetriesOutOfOrderHideNoNewerWrite(t *testing.T) {
	eachAttemptsStory(t, func(s *attemptsStory) {
		for range 6 {
			s.write()
		}
		s.takeOver()
		for _, i := range s.random.Perm(2 + s.random.IntN(3)) {
			if s.random.IntN(3) == 0 {
				s.write()
			}
			s.send(s.intents[i])
		}
		s.rejoin()
		for _, item := range s.openItems() {
			s.replay(item, false)
		}
	})
}

func TestNoMixOfRetriesAndReplaysHidesANewerWrite(t *testing.T) {
	eachAttemptsStory(t, func(s *attemptsStory) {
		retry := func() { s.send(s.intents[s.random.IntN(1+s.random.IntN(len(s.intents)))]) }
		replay := func() { s.replayOneOf(s.openItems(), s.random.IntN(10) == 0) }
		anyStep := func() { []func(){s.write, retry, retry, replay}[s.random.IntN(4)]() }
		for range 2 + s.random.IntN(2) {
			s.write()
		}
		for takeovers := range 2 + s.random.IntN(2) {
			if takeovers > 0 {
				s.upTo(1, s.write)
				s.upTo(3, anyStep)
			}
			s.takeOver()
			s.upTo(s.random.IntN(2), anyStep)
			s.rejoin()
			s.upTo(1, replay)
			s.deliver(true)
		}
		for range 16 {
			[]func(){retry, replay}[min(s.random.IntN(12), 1)]()
		}
	})
}

func TestRegionsAtTwoLevelsNoteTheSameOfARetry(t *testing.T) {
	east, west := peerShardsAt(t, release.Identities)
	write := func(l *lone, n string) { l.ask("key-"+n, putOp("a", n)) }
	for _, n := range []string{"1", "2", "3"} {
		write(east, n)
	}
	strandIn(2, east, west)
	west.ClusterLevel = func() release.Level { return release.Newest }
	for _, n := range []string{"2", "1", "3"} {
		write(west, n)
	}
	west.deliverAll(east)
	west.sharedTables().require(t, "in the region of the lower level", east.sharedTables())
}
