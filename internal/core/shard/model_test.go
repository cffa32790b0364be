package shard

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The model of the ledger knows nothing of epochs, forks or tombstones. It has the writes that clients made, in the order in
// which they made them, and the list of those that are in force. Random stories of several takeovers are compared with it:
//
//   - No write is in force twice, and an item is open exactly if its write is neither in force nor discarded.
//   - The records are what the writes in force leave.
//   - A replay without force never puts a write over a newer one that is in force, whatever lies between them.
//   - Nor over a client's later retry of a write that an earlier takeover stranded.
//   - If clients write only what a takeover then strands, each write once, then all of it replays in order without force.

// intent is one write of a client's, however often it is sent, stranded or replayed.
type intent struct {
	number    int
	key       string            // its idempotency key, if it has one
	documents map[string]string // by record; an empty one is a delete
	first     int               // when it was first acknowledged
	last      int               // when it last was as a new write
	firstTerm int
	follows   []made // what was in force before it
	discarded bool

	// Of the stories in which time passes.
	sentAt  time.Duration // when it was first acknowledged
	nextUse *intent       // the later write that has its key
}

// made is a write in force.
type made struct {
	*intent
	retriedAt int    // when, if a client's retry made it
	offset    uint64 // in the outbox of the owner that made it
	term      int
}

type ledgerStory struct {
	*testing.T
	random      *rand.Rand
	owner, peer *lone
	away        bool // the peer was taken over, and has yet to rejoin
	term, now   int
	clock       time.Duration
	intents     []*intent
	inForce     []made
	items       map[[2]uint64]*intent // by epoch and seq
	told        []string
	wasDown     map[*lone]int // when each region last was
	mayRefuse   bool          // the story has rivals, or regions that are down
	refusal     *pb.Error     // of the last command
}

func newLedgerStory(t *testing.T, seed uint64) *ledgerStory {
	s := &ledgerStory{T: t, random: rand.New(rand.NewPCG(seed, 0)), items: map[[2]uint64]*intent{}, wasDown: map[*lone]int{}}
	s.owner, s.peer = peerShards(t)
	return s
}

func (s *ledgerStory) tell(format string, values ...any) {
	s.now, s.told = s.now+1, append(s.told, fmt.Sprintf(format, values...))
}

func (s *ledgerStory) require(holds bool, format string, values ...any) {
	if !holds {
		s.Fatalf("%s\n%s", fmt.Sprintf(format, values...), strings.Join(s.told, "\n"))
	}
}

func (s *ledgerStory) isInForce(in *intent) bool {
	return slices.ContainsFunc(s.inForce, func(m made) bool { return m.intent == in })
}

// apply gives the owner a command, and reports whether that made the write.
func (s *ledgerStory) apply(in *intent, command *shardpb.Command) (wrote bool) {
	before := s.tenant()
	s.refusal = s.owner.do(command).GetError()
	after := s.tenant()
	if after.Seq == before.Seq {
		return false
	}
	s.require(!s.isInForce(in), "write %d was made twice", in.number)
	s.items[[2]uint64{after.Epoch, after.Seq}] = in
	s.inForce = append(s.inForce, made{intent: in, offset: s.owner.ShardState().Outbox.End, term: s.term})
	return true
}

func (s *ledgerStory) tenant() *pb.Tenant {
	response, _ := s.owner.Read(&pb.Request{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{Tenant: "acme"}}})
	return response.GetTenant()
}

func (s *ledgerStory) write() {
	in := &intent{number: len(s.intents) + 1, documents: map[string]string{}, first: s.now + 1, firstTerm: s.term, follows: slices.Clone(s.inForce), sentAt: s.clock}
	if s.intents = append(s.intents, in); s.random.IntN(4) > 0 {
		in.key = fmt.Sprint("key-", in.number)
	}
	for _, record := range [][]string{{"a"}, {"a"}, {"a"}, {"b"}, {"a", "b"}}[s.random.IntN(5)] {
		in.documents[record] = []string{"", fmt.Sprint(in.number), fmt.Sprint(in.number)}[s.random.IntN(3)]
	}
	s.tell("write %d: %q under %q", in.number, in.documents, in.key)
	s.require(s.send(in), "a new write wrote nothing")
}

func (s *ledgerStory) send(in *intent) (wrote bool) {
	commit := &pb.CommitRequest{Tenant: "acme", IdempotencyKey: pb.NilIfEmpty(in.key)}
	for _, record := range slices.Sorted(maps.Keys(in.documents)) {
		commit.Ops = append(commit.Ops, &pb.Op{Key: record, Value: []byte(in.documents[record])})
	}
	if wrote = s.apply(in, &shardpb.Command{Body: &shardpb.Command_Commit{Commit: commit}}); wrote {
		in.last = s.now
	}
	return wrote
}

func (s *ledgerStory) retry() {
	if len(s.intents) == 0 {
		return
	}
	if in := s.intents[s.random.IntN(len(s.intents))]; in.key != "" && !in.discarded {
		s.tell("retry %d", in.number)
		if s.send(in) {
			s.inForce[len(s.inForce)-1].retriedAt = s.now
		}
		s.require(s.isInForce(in), "the retry of write %d wrote nothing", in.number)
	}
}

func (s *ledgerStory) intentOf(item *pb.StrandedWrite) *intent {
	return s.items[[2]uint64{item.Epoch, item.Seq}]
}

func (s *ledgerStory) openItems() []*pb.StrandedWrite {
	return slices.DeleteFunc(s.owner.ledger(), func(item *pb.StrandedWrite) bool { return item.State != ledger.Open })
}

func resolveCommand(request *pb.ResolveRequest) *shardpb.Command {
	return &shardpb.Command{Body: &shardpb.Command_Resolve{Resolve: &shardpb.Resolve{Request: request}}}
}

// replay reports whether the item's write is in force afterwards.
func (s *ledgerStory) replay(item *pb.StrandedWrite, force bool) bool {
	in := s.intentOf(item)
	s.tell("replay %d from epoch %d, seq %d; force: %v", in.number, item.Epoch, item.Seq, force)
	if !s.apply(in, resolveCommand(&pb.ResolveRequest{Id: item.Id, Force: force})) {
		s.tell("which writes nothing")
		return s.isInForce(in)
	}
	s.require(!in.discarded || s.away, "write %d was discarded, and then replayed", in.number) // The peer may have the only record of that.
	for record := range in.documents {
		var last *made
		for _, m := range s.inForce[:len(s.inForce)-1] {
			if _, touches := m.documents[record]; touches && !force {
				s.require(m.first < in.last, "the replay of write %d has put it over write %d, which is newer", in.number, m.number)
				last = &m
			}
		}
		// A rival's branch spans terms. A write that it made itself, and still had in force, was stranded with this one.
		sameBranch := func(m made) bool { return m.intent == last.intent && m.term == last.firstTerm }
		if last != nil && last.firstTerm < in.firstTerm && !slices.ContainsFunc(in.follows, sameBranch) {
			s.require(last.retriedAt < in.last, "the replay of write %d has undone a later retry of write %d", in.number, last.number)
		}
	}
	return true
}

// replaySome goes through the ledger in order, as an operator's tool does, and may stop early.
func (s *ledgerStory) replaySome() {
	items := s.openItems()
	for _, item := range items[:s.random.IntN(len(items)+1)] {
		s.replay(item, false)
	}
}

func (s *ledgerStory) replayAny(force bool) {
	if items := s.openItems(); len(items) > 0 {
		s.replay(items[s.random.IntN(len(items))], force)
	}
}

// discard decides against a write for good, unless a retry of it may still be on its way to the ledger.
func (s *ledgerStory) discard() {
	if items := s.openItems(); len(items) > 0 && !s.away {
		item := items[s.random.IntN(len(items))]
		s.tell("discard %d", s.intentOf(item).number)
		s.owner.discard(item)
		s.intentOf(item).discarded = true
	}
}

// deliver gives the peer some or all of what it lacks.
func (s *ledgerStory) deliver(all bool) {
	from, through := s.peer.ShardState().Inbox.End, s.owner.ShardState().Outbox.End
	if !all {
		through = from + s.random.Uint64N(through-from+1)
	}
	s.tell("deliver through %d of %d", through, s.owner.ShardState().Outbox.End)
	s.owner.deliver(s.peer, through)
}

func (s *ledgerStory) takeOver() {
	s.tell("%s takes over", s.peer.Region.Name())
	fork := s.peer.ShardState().Inbox.End
	s.inForce = slices.DeleteFunc(s.inForce, func(m made) bool { return m.term == s.term && m.offset > fork })
	s.owner, s.peer, s.away, s.term = s.peer, s.owner, true, s.term+1
	s.owner.takeOverIn(uint64(s.term) + 1)
}

func (s *ledgerStory) rejoin() {
	s.tell("%s rejoins", s.peer.Region.Name())
	s.peer.rejoin(s.owner)
	for s.away = false; s.owner.State().MatchFrom != nil; {
		s.owner.do(MatchStep(0))
	}
}

func (s *ledgerStory) compare() {
	if s.away {
		s.rejoin()
	}
	s.deliver(true)
	want := map[string]string{}
	for _, m := range s.inForce {
		maps.Copy(want, m.documents)
	}
	for _, record := range []string{"a", "b"} {
		s.require(s.owner.get(record) == want[record] && s.peer.get(record) == want[record], "%s is not %q in both regions", record, want[record])
	}
	s.require(fmt.Sprint(s.owner.ledger()) == fmt.Sprint(s.peer.ledger()), "the ledgers differ:\n%v\n%v", s.owner.ledger(), s.peer.ledger())
	s.owner.sharedTables().require(s.owner.t, "in the other region", s.peer.sharedTables())
	items := s.openItems()
	for _, in := range s.intents {
		isOpen := slices.ContainsFunc(items, func(item *pb.StrandedWrite) bool { return s.intentOf(item) == in })
		if !isOpen && s.repeatedByLaterUse(in) {
			continue
		}
		s.require(isOpen == (!s.isInForce(in) && !in.discarded), "write %d is open: %v, in force: %v", in.number, isOpen, s.isInForce(in))
	}
}

// The stories run one after another, since a parallel test keeps its shards until all have ended.
var (
	ledgerStories = flag.Uint64("stories", 300, "how many stories to compare with the model of the ledger")
	firstStory    = flag.Uint64("first-story", 0, "the seed of the first")
)

func TestRandomStoriesOfTakeoversAgreeWithTheModelOfTheLedger(t *testing.T) {
	for seed := range *ledgerStories {
		seed += *firstStory
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newLedgerStory(t, seed)
			for range 40 {
				switch n := s.random.IntN(20); {
				case n < 5:
					s.write()
				case n < 7:
					s.retry()
				case n < 10:
					s.replaySome()
				case n < 11:
					s.discard()
				case n < 12:
					s.replayAny(false)
				case n < 13:
					s.replayAny(true)
				case s.away:
					s.rejoin()
				case n < 15:
					s.deliver(false)
				default:
					s.takeOver()
				}
			}
			s.compare()
			for _, item := range s.openItems() {
				s.replay(item, false)
			}
			s.compare()
		})
	}
}

func TestWritesThatWereAllStrandedReplayInOrderThoughTheirReplaysAreStrandedToo(t *testing.T) {
	for seed := range *ledgerStories / 3 {
		seed += *firstStory
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newLedgerStory(t, seed)
			for range 3 {
				for range s.random.IntN(4) {
					s.write()
				}
				s.takeOver()
				s.rejoin()
			}
			for range 3 {
				s.replaySome()
				s.deliver(false)
				s.takeOver()
				s.rejoin()
			}
			for _, item := range s.openItems() {
				s.require(s.replay(item, false), "nobody has written since, and a replay in order was refused")
			}
			s.compare()
		})
	}
}
