package replica

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
)

func TestLogsThatShareOnlyATermsEmptyEntryDoNotMatch(t *testing.T) {
	t.Run("the group's entry is empty too", func(t *testing.T) { shareOnlyAnEmptyEntry(t, 1) })
	t.Run("it is the second of its term", func(t *testing.T) { shareOnlyAnEmptyEntry(t, 2) })
	t.Run("it is a later one", func(t *testing.T) { shareOnlyAnEmptyEntry(t, 4) })
}

// a has writes that were never committed. A leader among copies of the nodes begins a term after them, and a gets only
// that empty entry. The group's own log has the nth entry of the same term at the same index.
func shareOnlyAnEmptyEntry(t *testing.T, nth uint64) {
	c := running(t, 3, 1)
	c.settle()
	stale := c.node("a").lists[0].group
	c.isolate(c.node("a"))
	for range 10 {
		c.burst(0, 1)
		c.Run(10 * time.Millisecond)
	}
	c.Run(5 * time.Second)
	electAgain := func() {
		leader := c.leader(0).group
		leader.replicator.yieldToTerm(leader.term() + 1)
		c.Run(5 * time.Second)
	}
	last := position{stale.log.last().term, c.leader(0).group.log.last().index + nth - 1}
	electAgain()
	c.write(2)
	begun := position{c.leader(0).group.term(), last.index + 1}
	if !stale.log.holds(last) || !c.leader(0).group.log.holds(begun) {
		t.Fatalf("the logs do not have %v and %v", last, begun)
	}
	c.leader(0).group.BeginHistory()
	stale.step(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(raftID("b")), To: new(raftID("a")),
		Term: &begun.term, LogTerm: &last.term, Index: &last.index,
		Entries: []*raftpb.Entry{{Term: &begun.term, Index: &begun.index}},
	})
	c.write(1)
	electAgain()

	c.heal()
	c.write(1)
	c.settle()
}

func TestALogThatIsTrimmedAtATermsEmptyEntryStillHasItsAnchor(t *testing.T) {
	c := running(t, 3, 1)
	c.write(3)
	c.settle()
	former := c.leader(0).group
	last := former.log.last()
	former.replicator.yieldToTerm(former.term() + 1)
	c.Run(5 * time.Second)

	g := c.leader(0).group
	begun, _ := g.log.Term(last.index + 1)
	trimmed := historian{&Group{
		applied: g.applied,
		log:     &raftLog{head: &replicapb.Head{BaseTerm: begun, BaseIndex: last.index + 1}},
	}}
	want := anchor{index: last.index, terms: last.term}
	if got := trimmed.anchorOf(last.index + 1); got != want {
		t.Errorf("as a leader it names %v, want %v", got, want)
	}
	other := anchor{index: last.index, terms: last.term + 1}
	if trimmed.lacksAnchor(want, last.index+1) || !trimmed.lacksAnchor(other, last.index+1) {
		t.Error("as a follower it does not tell its own anchor from another")
	}
}

func TestAnAnchorCoversTheEmptyEntriesThatItStepsOver(t *testing.T) {
	withEleventhIn := func(term uint64) historian {
		ends := []*replicapb.Source{{Term: 4, Index: 9}, {Term: 4, Index: 10}, {Term: term, Index: 11}}
		return historian{&Group{
			applied: &replicapb.Applied{TermEnds: ends},
			log:     &raftLog{head: &replicapb.Head{BaseTerm: 8, BaseIndex: 12}},
		}}
	}
	leader, rival := withEleventhIn(5), withEleventhIn(4)
	if named := leader.anchorOf(12); leader.lacksAnchor(named, 12) || !rival.lacksAnchor(named, 12) {
		t.Errorf("%v does not tell a write from an empty entry in its place", named)
	}
}

// Every founding begins with an entry of the same term and index, which names its voters.
func TestAFounderOfOtherVotersDoesNotKeepThemInTheGroupThatItJoins(t *testing.T) {
	t.Run("it hears the leader's report first", func(t *testing.T) { foundOtherVoters(t, false) })
	t.Run("it hears the leader's entries first", func(t *testing.T) { foundOtherVoters(t, true) })
}

// b and c lose their disks, and b founds the group with d. Then a is heard again, and leads by the first founding.
func foundOtherVoters(t *testing.T, entriesFirst bool) {
	c := newCluster(t, 1, 4, 1)
	c.memory = 32 << 20 // so that the log keeps its first entry
	c.start(c.nodes...)
	c.settle()
	c.write(2)
	b := c.node("b")
	c.isolate(c.node("a"))
	c.wipe(b, c.node("c"))
	c.place(0, "b", "c", "d")
	c.start(b, c.node("c"))
	c.await("b's founding", 5*time.Second, func() bool { return b.lists[0] != nil && b.lists[0].group.log.last().index == foundingIndex })

	c.heal()
	c.isolate(b)
	c.place(0, "a", "b", "c")
	c.Run(time.Second)
	if entriesFirst {
		b.lists[0].group.verifier.nextPoll = b.host.now + 2*second
	}
	c.heal()
	c.Run(3 * time.Second)
	c.write(1)
	c.Run(5 * time.Second)
	if voters := b.lists[0].group.membership().GetVoters(); !slices.Contains(voters, "a") {
		t.Fatalf("b follows %s, and takes the voters to be %v", b.lists[0].status.Leader, voters)
	}
	c.settle()
}
