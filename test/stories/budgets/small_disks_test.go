package budgets

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

const (
	tinyDisk = 16 << 20
	shops    = 16
)

// market is some shops of one region, on tiny disks.
type market struct {
	*Cluster
	// write makes the next write.
	write func(n int) *pb.Request
	// sent counts the writes, and saved those that were acknowledged.
	sent, saved int
}

func shop(n int) string { return fmt.Sprint("shop-", n%shops) }

func newMarket(t *testing.T, home pb.Region, configure ...func(*core.Config)) *market {
	small := func(config *core.Config) { config.Shards, config.MemoryBytes = 4, 4<<20 }
	m := &market{Cluster: NewCluster(t, append([]func(*core.Config){small}, configure...)...)}
	for n := range shops {
		m.Must(home, Creation(shop(n), home))
	}
	m.Converge()
	m.UseSmallDisks(tinyDisk)
	document := m.Noise(20_000)
	m.write = func(n int) *pb.Request { return Put(shop(n), "k", document, "") }
	return m
}

// try makes one write, and lets a little time pass.
func (m *market) try(region pb.Region) *pb.Error {
	m.sent++
	refusal := m.Do(region, m.write(m.sent)).GetError()
	if refusal == nil {
		m.saved++
	}
	m.Run(50 * time.Millisecond)
	return refusal
}

// fill writes until no write has been taken for a while, and returns how many were.
func (m *market) fill(region pb.Region) int {
	before := m.saved
	for last := m.Now(); m.Now() < last+5*time.Second; {
		if m.try(region) == nil {
			last = m.Now()
		}
	}
	return m.saved - before
}

// serve demands that a region takes every one of so many writes.
func (m *market) serve(region pb.Region, writes int) {
	m.Helper()
	for i := range writes {
		if refusal := m.try(region); refusal != nil {
			m.Fatalf("write %d of %d got %v", i, writes, refusal)
		}
	}
}

func (m *market) loseEast() {
	m.Crash(East)
	m.Eventually("West has taken over", func() bool {
		s := m.Status(West)
		return s.Deposed == East && s.State == "serving" && s.TenantsOwned == s.Tenants
	})
}

func (m *market) wantFiled(writes int) {
	m.Helper()
	for _, region := range []pb.Region{East, West} {
		Equal(m.Cluster, "the stranded writes in "+region.Name(), m.Status(region).StrandedOpen, uint64(writes))
	}
}

func (m *market) raises(region pb.Region, code string) bool { return m.HasAlarm(region, code+": ") }

func TestARejoinFitsAfterACutHasTakenAllTheRoomThatItMay(t *testing.T) {
	t.Parallel()
	oneShard := func(config *core.Config) { config.Shards = 1 }
	for name, story := range map[string]struct {
		configure []func(*core.Config)
		before    func(*market)
		// outage is how many writes West takes meanwhile.
		outage int
	}{
		"overwritten records":     {},
		"one shard":               {configure: []func(*core.Config){oneShard}},
		"before the upgrade ends": {configure: []func(*core.Config){BeforeUpgrade}},
		"a re-seed":               {outage: 400},
		"added records":           {before: (*market).addRecords},
		"deleted records":         {before: (*market).deleteRecords},
		"tiny records":            {before: (*market).writeTinyRecords},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMarket(t, East, story.configure...)
			if story.before != nil {
				story.before(m)
			}
			m.Cut()
			stranded := m.fill(East)
			m.loseEast()
			m.serve(West, story.outage)
			m.BringBack(East)
			m.wantFiled(stranded)
			m.Must(West, Put(shop(0), "last", "1", ""))
		})
	}
}

func (m *market) addRecords() {
	document := m.Noise(20_000)
	m.write = func(n int) *pb.Request { return Put(shop(n), fmt.Sprint(n), document, "") }
}

// deleteRecords has the writes delete what takes most of the disks. A rejoin puts it back, and files it too.
func (m *market) deleteRecords() {
	m.addRecords()
	m.serve(East, 400)
	m.Converge()
	m.sent = 0
	m.write = func(n int) *pb.Request {
		request := Put(shop(n), fmt.Sprint(n), "", "")
		request.GetCommit().Ops[0].IfMatch = new("*")
		return request
	}
}

// writeTinyRecords has the writes take several times more room in the ledger than in the outbox.
func (m *market) writeTinyRecords() {
	m.write = func(n int) *pb.Request {
		leader, _ := m.LeaderOf(East, shop(n))
		for i := range 100 {
			leader.Core.Submit("test", []*pb.Request{Put(shop(n+i), "k", "1", "")}, func(r *pb.Response) {
				if r.GetError() == nil {
					m.saved++
				}
			})
		}
		return Put(shop(n), "k", "1", "")
	}
}

func TestAnAlarmComesWellBeforeACutRefusesWrites(t *testing.T) {
	m := newMarket(t, East)
	m.serve(East, 50)
	Equal(m.Cluster, "that the alarm is up without a cut", m.raises(East, "backlog_filling"), false)
	m.Cut()
	quiet := 0
	for ; !m.raises(East, "backlog_filling"); quiet++ {
		m.serve(East, 1)
	}
	m.serve(East, quiet)
	Equal(m.Cluster, "that the cut had a fair start", quiet > 50, true)
	m.fill(East)
	m.Heal()
	m.Converge()
	Equal(m.Cluster, "that the alarm stays", m.raises(East, "backlog_filling"), false)
	m.Run(5 * time.Second)
	m.serve(East, 100)
}

func TestRestartedNodesStillKeepTheRoomForARejoin(t *testing.T) {
	m := newMarket(t, East)
	m.Cut()
	stranded := m.fill(East)
	m.RestartInTurn(East)
	m.Run(5 * time.Second)
	Equal(m.Cluster, "that the alarm is up", m.raises(East, "backlog_filling"), true)
	more := m.fill(East)
	Equal(m.Cluster, "that the new leaders took few more writes", more < stranded/4, true)
	m.loseEast()
	m.BringBack(East)
	m.wantFiled(stranded + more)
}

func TestASurvivorGivesUpTheBacklogOfACut(t *testing.T) {
	m := newMarket(t, West)
	m.Cut()
	m.fill(West)
	m.loseEast()
	m.Run(10 * time.Second)
	m.serve(West, tinyDisk/20_000)
	m.BringBack(East)
}

func TestARegionThatReturnsAndTakesNothingDoesNotStopTheSurvivor(t *testing.T) {
	t.Parallel()
	for name, diesAgain := range map[string]bool{"it stays up": false, "it dies again": true} {
		t.Run(name, func(t *testing.T) {
			m := newMarket(t, East)
			m.loseEast()
			m.serve(West, 100)
			m.FillDisks(East, tinyDisk, tinyDisk/24)
			m.StartRegion(East)
			for !m.Status(West).Shards[0].StrandedComplete {
				m.serve(West, 10)
			}
			if diesAgain {
				m.ClearDisks(East)
				m.Crash(East)
			}
			m.serve(West, tinyDisk/20_000)
			Equal(m.Cluster, "the deposed region", m.Status(West).Deposed, East)
			if diesAgain {
				m.StartRegion(East)
			} else {
				m.ClearDisks(East)
			}
			m.Converge()
		})
	}
}

func TestARejoinWaitsForRoomThatOtherFilesHaveTaken(t *testing.T) {
	m := newMarket(t, East)
	m.Cut()
	stranded := m.fill(East)
	m.loseEast()
	m.FillDisks(East, tinyDisk, tinyDisk/16)
	m.Heal()
	m.StartRegion(East)
	m.Eventually("East says what it waits for", func() bool { return m.raises(East, "rejoin_blocked") })
	m.ClearDisks(East)
	m.Converge()
	m.wantFiled(stranded)
}

func TestALedgerDoesNotTakeTheRoomOfTheSurvivorsWrites(t *testing.T) {
	t.Parallel()
	for name, outage := range map[string]int{"in a rejoin": 0, "in a re-seed": 400} {
		t.Run(name, func(t *testing.T) {
			m := newMarket(t, East)
			m.Cut()
			stranded := m.fill(East)
			m.loseEast()
			m.serve(West, outage)
			m.Run(time.Minute)
			m.FillDisks(West, tinyDisk, tinyDisk/4)
			m.Heal()
			m.StartRegion(East)
			m.write = func(n int) *pb.Request { return Put(shop(n), "small", "1", "") }
			m.serve(West, 1500)
			Equal(m.Cluster, "that West says what the rejoin waits for", m.raises(West, "rejoin_blocked"), true)
			Equal(m.Cluster, "that it blames the link", m.raises(West, "link_stalled"), false)
			m.ClearDisks(West)
			m.Converge()
			m.wantFiled(stranded)
		})
	}
}

func TestAFewStrandedWritesAreFiledOnDisksThatAreShortOfRoom(t *testing.T) {
	m := newMarket(t, East)
	m.Cut()
	m.serve(East, 3)
	m.loseEast()
	m.FillDisks(West, tinyDisk, tinyDisk/10)
	m.BringBack(East)
	m.wantFiled(3)
}

func TestDiscardingALedgerFreesFullDisks(t *testing.T) {
	m := newMarket(t, East)
	m.Cut()
	m.serve(East, 200)
	m.loseEast()
	m.BringBack(East)
	m.Run(2 * time.Minute)
	for range 3 { // The store gives up its garbage.
		m.FillDisks(West, tinyDisk, tinyDisk/20)
		m.Run(10 * time.Second)
	}
	Equal(m.Cluster, "the answer to a write", m.try(West).GetCode(), pb.Code_CODE_DISK_FULL)
	for _, item := range WholeLedger(m.Cluster, West) {
		m.Eventually("a discard", func() bool { return m.Do(West, Resolve(item.Id, true)).GetError() == nil })
	}
	m.Run(3 * time.Minute)
	emptied := slices.ContainsFunc(WholeLedger(m.Cluster, West), (*pb.StrandedWrite).GetEmptied)
	Equal(m.Cluster, "that discarded writes have given up their documents", emptied, true)
	m.serve(West, 100)
	m.Converge()
}

func TestARejoinFreesAShardsBacklogAsTheSurvivorGetsIt(t *testing.T) {
	m := newMarket(t, East, WithOneLog)
	m.Cut()
	stranded := m.fill(East)
	m.loseEast()
	m.FillDisks(West, tinyDisk, tinyDisk/4)
	m.StartRegion(East)
	m.Heal()
	m.Eventually("the rest has to wait", func() bool { return m.raises(West, "rejoin_blocked") })
	filed := m.Status(West).StrandedOpen
	Equal(m.Cluster, "that West has some, but not all", filed > 20 && filed < uint64(stranded), true)
	m.Run(30 * time.Second)
	for s := range m.Nodes[East][0].Core.Replicas {
		Equal(m.Cluster, "that East has trimmed those", s.ShardState().Outbox.Trimmed >= filed, true)
	}
	m.ClearDisks(West)
	m.Converge()
	m.wantFiled(stranded)
}
