package olddisks

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// crashWith restarts a region's processes from other disks. Its machines stay up.
func crashWith(c *Cluster, region pb.Region, disks []*memfs.FS) {
	for i, n := range c.Nodes[region] {
		n.Crash()
		n.Disk = disks[i]
	}
	c.StartRegion(region)
}

// setCalendars makes the calendars of East's running nodes wrong by so much. Each starts out wrong at random.
func setCalendars(c *Cluster, wrongBy time.Duration) {
	for _, n := range c.Nodes[East] {
		n.Machine.WallError = c.Now() - time.Duration(n.Machine.Now()) + wrongBy
	}
}

// loseAWrite has East acknowledge a write that crosses no link, and returns its disks from before, and the time.
func loseAWrite(c *Cluster) (old []*memfs.FS, unixMs int64) {
	setCalendars(c, 0)
	c.Create("acme", East)
	c.Run(time.Minute)
	c.Cut()
	old = c.Disks(East)
	c.Must(East, Put("acme", "a", "1", ""))
	unixMs = c.Nodes[East][0].Machine.Wall().UnixMilli()
	c.Run(time.Second)
	return old, unixMs
}

// reportsLoss demands that both regions raise the alarm, and list a window of acme's log in East around that time.
func reportsLoss(c *Cluster, unixMs int64) (window *pb.LossWindow) {
	c.Helper()
	setCalendars(c, 0)
	c.Converge()
	for _, region := range []pb.Region{East, West} {
		losses := c.Losses(region)
		i := slices.IndexFunc(losses, func(loss *pb.Loss) bool {
			w := loss.Window
			return !loss.Cleared && w.Log == pb.LogName(East, pb.ShardOf("acme", 2)) && w.FromUnixMs <= unixMs && unixMs <= w.ToUnixMs
		})
		if i < 0 || !c.HasAlarm(region, "may have been lost") {
			c.Fatalf("%s is silent about a write that was lost at %d: %v", region.Name(), unixMs, losses)
		}
		window = losses[i].Window
	}
	return window
}

func TestOldDisksNeverLoseAWriteInSilence(t *testing.T) {
	t.Parallel()
	for name, putBack := range map[string]func(c *Cluster, old []*memfs.FS){
		"after a reboot":   func(c *Cluster, old []*memfs.FS) { c.RestartWith(East, old) },
		"without a reboot": func(c *Cluster, old []*memfs.FS) { crashWith(c, East, old) },
		"after a takeover": func(c *Cluster, old []*memfs.FS) {
			c.Kill(East)
			c.Must(West, Failover(East))
			c.AwaitOwner("acme", West)
			c.RestartWith(East, old)
		},
		"and dying again before it has compared them": func(c *Cluster, old []*memfs.FS) {
			c.Blocked = func(from, _ machine.Peer) bool { return from.Site == machine.Site(East) }
			crashWith(c, East, old)
			c.Run(time.Second)
			crashWith(c, East, c.Disks(East))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, ManualFailover)
			old, lostAt := loseAWrite(c)
			putBack(c, old)
			c.Heal()
			if window := reportsLoss(c, lostAt); window.FromUnixMs < lostAt-10_000 {
				t.Errorf("the window begins long before the cut, though West knew that the shard was quiet: %v", window)
			}
		})
	}
}

func TestACurrentLogDoesNotVouchForAnOldStore(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	old, _ := loseAWrite(c)
	noise := make([]byte, 50_000)
	for i := range noise {
		noise[i] = byte(c.Rand.Uint32())
	}
	for range 100 { // enough for the log to drop what only the newer store has
		c.Must(East, Put("acme", "a", fmt.Sprintf(`"%x"`, noise), ""))
	}
	c.Run(10 * time.Second)
	const store = "data/copies/store"
	disks := c.Disks(East)
	for i, disk := range disks {
		if err := disk.RemoveAll(store); err != nil {
			t.Fatal(err)
		}
		if err := old[i].CopyTo(disk, store); err != nil {
			t.Fatal(err)
		}
	}
	crashWith(c, East, disks)
	c.Heal()
	c.Converge()
	Equal(c, "that the writes are gone", c.Tenant(East, "acme").Seq < 100, true)
	Equal(c, "the alarm", c.HasAlarm(West, "may have been lost"), true)
}

func TestDisksThatAreProvedCurrentRaiseNoAlarm(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	loseAWrite(c)
	for range 2 {
		crashWith(c, East, c.Disks(East))
		c.Run(100 * time.Millisecond)
	}
	c.Heal()
	c.Converge()

	// One disk of three cannot lose a write, if the other two have stayed up.
	c.Nodes[East][0].Kill()
	c.StartNode(East, c.Nodes[East][0], memfs.NewCrashable())
	c.Converge()
	for _, region := range []pb.Region{East, West} {
		Equal(c, "the losses", len(c.Losses(region)), 0)
		Equal(c, "the alarms", len(c.Status(region).Alarms), 0)
	}
}

func TestEitherRegionCanClearALoss(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	old, lostAt := loseAWrite(c)
	c.RestartWith(East, old)
	c.Heal()
	reportsLoss(c, lostAt)
	c.Expect(pb.Code_CODE_NOT_FOUND, West, ClearLosses(&pb.Loss{Id: "0-1"}))

	c.Cut()
	c.Must(West, ClearLosses(c.Losses(West)...))
	Equal(c, "West's alarm", c.HasAlarm(West, "may have been lost"), false)
	c.Heal()
	c.Converge()
	Equal(c, "East's alarm", c.HasAlarm(East, "may have been lost"), false)
	Equal(c, "who cleared it", c.Losses(East)[0].ClearedBy, "test")
	audit := c.Must(West, &pb.Request{Body: &pb.Request_ListAudit{ListAudit: &pb.ListAuditRequest{}}})
	Equal(c, "the last action", audit.GetListAudit().Items[0].Action, "clear_losses")

	// Empty disks are a new loss, and do not forget the old one.
	c.RestartWith(East, nil)
	c.Converge()
	Equal(c, "the losses of two shards", len(c.Losses(East)), 4)
	Equal(c, "those that are open", c.Status(East).LossesOpen, 2)
}

func TestNoLossWindowEndsBeforeItBegins(t *testing.T) {
	t.Parallel()
	for name, empty := range map[string]bool{"old disks": false, "empty disks": true} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, ManualFailover)
			c.Create("acme", East)
			setCalendars(c, 10_000*time.Hour)
			c.Must(East, Put("acme", "a", "1", ""))
			c.Converge()
			c.Cut()
			c.Must(East, Put("acme", "a", "2", ""))
			disks := c.Disks(East)
			if empty {
				disks = nil
			}
			c.RestartWith(East, disks)
			c.Heal()
			c.Converge()
			var windows []*pb.LossWindow
			for _, loss := range c.Losses(West) {
				windows = append(windows, loss.Window)
			}
			for _, takeover := range c.Takeovers(West) {
				windows = append(windows, takeover.LossWindows...)
			}
			if len(windows) == 0 || slices.ContainsFunc(windows, func(w *pb.LossWindow) bool { return w.ToUnixMs < w.FromUnixMs }) {
				t.Errorf("the windows are %v", windows)
			}
		})
	}
}

func TestALossStaysListedHoweverManyPowerLossesFollow(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	old, lostAt := loseAWrite(c)
	c.RestartWith(East, old)
	c.Heal()
	reportsLoss(c, lostAt)
	first := c.Losses(East)
	// A shard restarts twice for one power loss if its first leader loses its term before the Restart is committed: the next
	// cannot yet see that entry applied, and proposes another. Each restart is listed once.
	const harmless = 20
	histories := func() (counts [2]int) {
		for s := range c.Nodes[East][0].Core.Replicas {
			counts[s.ID] = len(s.Lineage())
		}
		return counts
	}
	total := 0
	for range harmless {
		before := histories()
		c.RestartWith(East, c.Disks(East))
		c.Converge()
		for id, count := range histories() {
			restarts := count - before[id]
			total += restarts
			if restarts < 1 || restarts > 2 {
				t.Errorf("shard %d restarted %d times for one power loss", id, restarts)
			}
		}
	}
	Equal(c, "that a second restart is rare", total <= 2*(harmless+harmless/4), true)
	for _, region := range []pb.Region{East, West} {
		Equal(c, "the losses of two shards that are open", int(c.Status(region).LossesOpen), 2+total)
		for _, loss := range first {
			Equal(c, "that it is listed", slices.ContainsFunc(c.Losses(region), func(l *pb.Loss) bool { return l.Id == loss.Id }), true)
		}
	}
}

// named returns the tenants that a region's open losses of a log name.
func named(c *Cluster, region pb.Region, log string) (tenants []string) {
	for _, loss := range c.Losses(region) {
		if !loss.Cleared && loss.Window.Log == log {
			tenants = append(tenants, loss.Tenants...)
		}
	}
	slices.Sort(tenants)
	return slices.Compact(tenants)
}

func TestALossNamesItsTenants(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	want := [2][]string{}
	for _, name := range []string{"acme", "bolt", "crow", "dune", "elms"} {
		want[pb.ShardOf(name, 2)] = append(want[pb.ShardOf(name, 2)], name)
		c.Create(name, East)
	}
	c.RestartWith(East, c.Disks(East))
	c.Converge()
	for shard, tenants := range want {
		for _, region := range []pb.Region{East, West} {
			Equal(c, "the tenants", fmt.Sprint(named(c, region, pb.LogName(East, uint32(shard)))), fmt.Sprint(tenants))
		}
	}
}

func TestLossesComeInPages(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	for range 2 {
		c.RestartWith(East, c.Disks(East))
		c.Converge()
	}
	page := func(cursor string) *pb.ListLossesResponse {
		return c.Must(West, &pb.Request{Body: &pb.Request_ListLosses{ListLosses: &pb.ListLossesRequest{Cursor: cursor, Limit: 3}}}).GetListLosses()
	}
	first := page("")
	last := page(first.Next)
	Equal(c, "the pages", fmt.Sprint(len(first.Items), len(last.Items), last.Next == ""), "3 1 true")
	Equal(c, "their items", fmt.Sprint(append(first.Items, last.Items...)), fmt.Sprint(c.Losses(West)))
}

// Only West's disks knew where its takeover cut East's log, so nothing can keep the write stranded once they are gone.
func TestAnOperatorIsToldThatAProvisionalStrandedMayBeInForceAgain(t *testing.T) {
	for _, disks := range []string{"old", "empty"} {
		t.Run(disks, func(t *testing.T) {
			c := NewCluster(t)
			c.Attend()
			c.Create("acme", East)
			c.Cut()
			old := c.Disks(West)
			if disks == "empty" {
				old = nil
			}
			write := Put("acme", "a", "1", "once")
			token := c.Must(East, write.CloneVT()).GetCommit().Token
			c.Kill(East)
			c.AwaitOwner("acme", West)
			Equal(c, "provisional", c.Expect(pb.Code_CODE_STRANDED, West, Get("acme", "a", token)).GetError().Provisional, true)
			c.Must(West, write.CloneVT())

			c.RestartWith(West, old)
			c.BringBack(East)
			for _, region := range []pb.Region{East, West} {
				c.Must(region, Get("acme", "a", token))
				c.Expect(pb.Code_CODE_UNAVAILABLE, region, write.CloneVT()) // Both regions had forgotten.
				Equal(c, "the alarm", c.HasAlarm(region, "provisionally called stranded"), true)
				Equal(c, "the tenants", fmt.Sprint(named(c, region, pb.LogName(West, pb.ShardOf("acme", 2)))), "[acme]")
			}
		})
	}
}
