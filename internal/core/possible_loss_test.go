package core_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func (c *cluster) losses(region pb.Region) []*pb.Loss {
	return c.must(region, &pb.Request{Body: &pb.Request_ListLosses{ListLosses: &pb.ListLossesRequest{}}}).GetListLosses().Items
}

func clearLosses(losses ...*pb.Loss) *pb.Request {
	request := &pb.ClearLossesRequest{}
	for _, loss := range losses {
		request.Ids = append(request.Ids, loss.Id)
	}
	return &pb.Request{Body: &pb.Request_ClearLosses{ClearLosses: request}}
}

func (c *cluster) hasAlarm(region pb.Region, words string) bool {
	return slices.ContainsFunc(c.status(region).Alarms, func(alarm string) bool { return strings.Contains(alarm, words) })
}

// crashWith restarts a region's processes from other disks. Its machines stay up.
func (c *cluster) crashWith(region pb.Region, disks []*memfs.FS) {
	for i, n := range c.nodes[region] {
		n.crash()
		n.disk = disks[i]
	}
	c.start(region)
}

// setCalendars makes the calendars of East's running nodes wrong by so much. Each starts out wrong at random.
func (c *cluster) setCalendars(wrongBy time.Duration) {
	for _, n := range c.nodes[east] {
		n.machine.WallError = c.Now() - time.Duration(n.machine.Now()) + wrongBy
	}
}

// loseAWrite has East acknowledge a write that crosses no link, and returns its disks from before, and the time.
func (c *cluster) loseAWrite() (old []*memfs.FS, unixMs int64) {
	c.setCalendars(0)
	c.create("acme", east)
	c.Run(time.Minute)
	c.cut()
	old = c.disks(east)
	c.must(east, put("acme", "a", "1", ""))
	unixMs = c.nodes[east][0].machine.Wall().UnixMilli()
	c.Run(time.Second)
	return old, unixMs
}

// reportsLoss demands that both regions raise the alarm, and list a window of acme's log in East around that time.
func (c *cluster) reportsLoss(unixMs int64) (window *pb.LossWindow) {
	c.Helper()
	c.setCalendars(0)
	c.converge()
	for _, region := range []pb.Region{east, west} {
		losses := c.losses(region)
		i := slices.IndexFunc(losses, func(loss *pb.Loss) bool {
			w := loss.Window
			return !loss.Cleared && w.Log == pb.LogName(east, pb.ShardOf("acme", 2)) && w.FromUnixMs <= unixMs && unixMs <= w.ToUnixMs
		})
		if i < 0 || !c.hasAlarm(region, "may have been lost") {
			c.Fatalf("%s is silent about a write that was lost at %d: %v", region.Name(), unixMs, losses)
		}
		window = losses[i].Window
	}
	return window
}

func TestOldDisksNeverLoseAWriteInSilence(t *testing.T) {
	t.Parallel()
	for name, putBack := range map[string]func(c *cluster, old []*memfs.FS){
		"after a reboot":   func(c *cluster, old []*memfs.FS) { c.restartWith(east, old) },
		"without a reboot": func(c *cluster, old []*memfs.FS) { c.crashWith(east, old) },
		"after a takeover": func(c *cluster, old []*memfs.FS) {
			c.kill(east)
			c.must(west, failover(east))
			c.awaitOwner("acme", west)
			c.restartWith(east, old)
		},
		"and dying again before it has compared them": func(c *cluster, old []*memfs.FS) {
			c.Blocked = func(from, _ machine.Peer) bool { return from.Site == machine.Site(east) }
			c.crashWith(east, old)
			c.Run(time.Second)
			c.crashWith(east, c.disks(east))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, manualFailover)
			old, lostAt := c.loseAWrite()
			putBack(c, old)
			c.heal()
			if window := c.reportsLoss(lostAt); window.FromUnixMs < lostAt-10_000 {
				t.Errorf("the window begins long before the cut, though West knew that the shard was quiet: %v", window)
			}
		})
	}
}

func TestACurrentLogDoesNotVouchForAnOldStore(t *testing.T) {
	c := newCluster(t, manualFailover)
	old, _ := c.loseAWrite()
	noise := make([]byte, 50_000)
	for i := range noise {
		noise[i] = byte(c.Rand.Uint32())
	}
	for range 100 { // enough for the log to drop what only the newer store has
		c.must(east, put("acme", "a", fmt.Sprintf(`"%x"`, noise), ""))
	}
	c.Run(10 * time.Second)
	const store = "data/copies/store"
	disks := c.disks(east)
	for i, disk := range disks {
		if err := disk.RemoveAll(store); err != nil {
			t.Fatal(err)
		}
		if err := old[i].CopyTo(disk, store); err != nil {
			t.Fatal(err)
		}
	}
	c.crashWith(east, disks)
	c.heal()
	c.converge()
	equal(c, "that the writes are gone", c.tenant(east, "acme").Seq < 100, true)
	equal(c, "the alarm", c.hasAlarm(west, "may have been lost"), true)
}

func TestDisksThatAreProvedCurrentRaiseNoAlarm(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.loseAWrite()
	for range 2 {
		c.crashWith(east, c.disks(east))
		c.Run(100 * time.Millisecond)
	}
	c.heal()
	c.converge()

	// One disk of three cannot lose a write, if the other two have stayed up.
	c.nodes[east][0].kill()
	c.startNode(east, c.nodes[east][0], memfs.NewCrashable())
	c.converge()
	for _, region := range []pb.Region{east, west} {
		equal(c, "the losses", len(c.losses(region)), 0)
		equal(c, "the alarms", len(c.status(region).Alarms), 0)
	}
}

func TestEitherRegionCanClearALoss(t *testing.T) {
	c := newCluster(t, manualFailover)
	old, lostAt := c.loseAWrite()
	c.restartWith(east, old)
	c.heal()
	c.reportsLoss(lostAt)
	c.expect(pb.Code_CODE_NOT_FOUND, west, clearLosses(&pb.Loss{Id: "0-1"}))

	c.cut()
	c.must(west, clearLosses(c.losses(west)...))
	equal(c, "West's alarm", c.hasAlarm(west, "may have been lost"), false)
	c.heal()
	c.converge()
	equal(c, "East's alarm", c.hasAlarm(east, "may have been lost"), false)
	equal(c, "who cleared it", c.losses(east)[0].ClearedBy, "test")
	audit := c.must(west, &pb.Request{Body: &pb.Request_ListAudit{ListAudit: &pb.ListAuditRequest{}}})
	equal(c, "the last action", audit.GetListAudit().Items[0].Action, "clear_losses")

	// Empty disks are a new loss, and do not forget the old one.
	c.restartWith(east, nil)
	c.converge()
	equal(c, "the losses of two shards", len(c.losses(east)), 4)
	equal(c, "those that are open", c.status(east).LossesOpen, 2)
}

func TestNoLossWindowEndsBeforeItBegins(t *testing.T) {
	t.Parallel()
	for name, empty := range map[string]bool{"old disks": false, "empty disks": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, manualFailover)
			c.create("acme", east)
			c.setCalendars(10_000 * time.Hour)
			c.must(east, put("acme", "a", "1", ""))
			c.converge()
			c.cut()
			c.must(east, put("acme", "a", "2", ""))
			disks := c.disks(east)
			if empty {
				disks = nil
			}
			c.restartWith(east, disks)
			c.heal()
			c.converge()
			var windows []*pb.LossWindow
			for _, loss := range c.losses(west) {
				windows = append(windows, loss.Window)
			}
			for _, takeover := range c.takeovers(west) {
				windows = append(windows, takeover.LossWindows...)
			}
			if len(windows) == 0 || slices.ContainsFunc(windows, func(w *pb.LossWindow) bool { return w.ToUnixMs < w.FromUnixMs }) {
				t.Errorf("the windows are %v", windows)
			}
		})
	}
}

func TestALossStaysListedHoweverManyPowerLossesFollow(t *testing.T) {
	c := newCluster(t, manualFailover)
	old, lostAt := c.loseAWrite()
	c.restartWith(east, old)
	c.heal()
	c.reportsLoss(lostAt)
	first := c.losses(east)
	// A shard restarts twice for one power loss if its first leader loses its term before the Restart is committed: the next
	// cannot yet see that entry applied, and proposes another. Each restart is listed once.
	const harmless = 20
	var restarts [2]map[uint64]bool // of each shard, since the last power loss
	c.Sent = func(from machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) {
		for _, n := range c.nodes[east] {
			if n.peer != from.Peer || topic != machine.TopicMirrorBeat {
				continue
			}
			for s := range n.core.Replicas {
				if a := s.ShardState(); a.Waiting {
					restarts[s.ID][a.Incarnation] = true
				}
			}
		}
	}
	total := 0
	for range harmless {
		restarts = [2]map[uint64]bool{{}, {}}
		c.restartWith(east, c.disks(east))
		c.converge()
		for id, seen := range restarts {
			if total += len(seen); len(seen) < 1 || len(seen) > 2 {
				t.Errorf("shard %d restarted %d times for one power loss", id, len(seen))
			}
		}
	}
	equal(c, "that a second restart is rare", total <= 2*(harmless+harmless/4), true)
	for _, region := range []pb.Region{east, west} {
		equal(c, "the losses of two shards that are open", int(c.status(region).LossesOpen), 2+total)
		for _, loss := range first {
			equal(c, "that it is listed", slices.ContainsFunc(c.losses(region), func(l *pb.Loss) bool { return l.Id == loss.Id }), true)
		}
	}
}

// named returns the tenants that a region's open losses of a log name.
func (c *cluster) named(region pb.Region, log string) (tenants []string) {
	for _, loss := range c.losses(region) {
		if !loss.Cleared && loss.Window.Log == log {
			tenants = append(tenants, loss.Tenants...)
		}
	}
	slices.Sort(tenants)
	return slices.Compact(tenants)
}

func TestALossNamesItsTenants(t *testing.T) {
	c := newCluster(t, manualFailover)
	want := [2][]string{}
	for _, name := range []string{"acme", "bolt", "crow", "dune", "elms"} {
		want[pb.ShardOf(name, 2)] = append(want[pb.ShardOf(name, 2)], name)
		c.create(name, east)
	}
	c.restartWith(east, c.disks(east))
	c.converge()
	for shard, tenants := range want {
		for _, region := range []pb.Region{east, west} {
			equal(c, "the tenants", fmt.Sprint(c.named(region, pb.LogName(east, uint32(shard)))), fmt.Sprint(tenants))
		}
	}
}

func TestLossesComeInPages(t *testing.T) {
	c := newCluster(t, manualFailover)
	for range 2 {
		c.restartWith(east, c.disks(east))
		c.converge()
	}
	page := func(cursor string) *pb.ListLossesResponse {
		return c.must(west, &pb.Request{Body: &pb.Request_ListLosses{ListLosses: &pb.ListLossesRequest{Cursor: cursor, Limit: 3}}}).GetListLosses()
	}
	first := page("")
	last := page(first.Next)
	equal(c, "the pages", fmt.Sprint(len(first.Items), len(last.Items), last.Next == ""), "3 1 true")
	equal(c, "their items", fmt.Sprint(append(first.Items, last.Items...)), fmt.Sprint(c.losses(west)))
}

// Only West's disks knew where its takeover cut East's log, so nothing can keep the write stranded once they are gone.
func TestAnOperatorIsToldThatAProvisionalStrandedMayBeInForceAgain(t *testing.T) {
	for _, disks := range []string{"old", "empty"} {
		t.Run(disks, func(t *testing.T) {
			c := newCluster(t)
			c.attend()
			c.create("acme", east)
			c.cut()
			old := c.disks(west)
			if disks == "empty" {
				old = nil
			}
			write := put("acme", "a", "1", "once")
			token := c.must(east, write.CloneVT()).GetCommit().Token
			c.kill(east)
			c.awaitOwner("acme", west)
			equal(c, "provisional", c.expect(pb.Code_CODE_STRANDED, west, get("acme", "a", token)).GetError().Provisional, true)
			c.must(west, write.CloneVT())

			c.restartWith(west, old)
			c.bringBack(east)
			for _, region := range []pb.Region{east, west} {
				c.must(region, get("acme", "a", token))
				c.expect(pb.Code_CODE_UNAVAILABLE, region, write.CloneVT()) // Both regions had forgotten.
				equal(c, "the alarm", c.hasAlarm(region, "provisionally called stranded"), true)
				equal(c, "the tenants", fmt.Sprint(c.named(region, pb.LogName(west, pb.ShardOf("acme", 2)))), "[acme]")
			}
		})
	}
}
