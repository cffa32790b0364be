package upgrade

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/release"
	"tidewell.dev/homeport/test/harness"
	"tidewell.dev/homeport/test/releases"
)

func TestWhatEarlierReleasesStoredOpensWhole(t *testing.T) {
	t.Parallel()
	for _, e := range releases.All {
		t.Run(e.Name, func(t *testing.T) { testWhatItStored(t, e) })
	}
}

func testWhatItStored(t *testing.T, e releases.Release) {
	t.Parallel()
	old, current := e.Build(t), harness.PlainBinary(t)
	type step = func(*site)
	for name, story := range map[string]struct {
		flags           string
		past, switching step
	}{
		"new, stopped":                 {"", (*site).stayQuiet, (*site).stopAndSwitch},
		"new, one node first":          {"", (*site).stayQuiet, (*site).switchOneNodeFirst},
		"two sites, stopped":           {"--no-witness", (*site).buildBacklog, (*site).stopAndSwitch},
		"worn, stopped":                {"", (*site).wear, (*site).stopAndSwitch},
		"worn, rebooted":               {"", (*site).wear, (*site).rebootAndSwitch},
		"worn, crashing":               {"", (*site).wear, (*site).switchAmidCrashes},
		"just raised, killed":          {"", (*site).raiseEpochs, (*site).killAndSwitch},
		"open takeover, stopped":       {"", (*site).takeOver, (*site).stopAndSwitch},
		"open takeover, rebooted":      {"", (*site).takeOver, (*site).rebootAndSwitch},
		"dated takeover, killed":       {"--no-witness", (*site).takeOverByDate, (*site).killAndSwitch},
		"dated and rejoined, rebooted": {"--no-witness", (*site).takeOverByDateAndRejoin, (*site).rebootAndSwitch},
	} {
		if e.Level >= release.OldestPeer && name == "new, one node first" {
			continue // Its nodes talk to this release's. upgrade_test.go rolls from the previous one.
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSite(t, e, old, current, strings.Fields(story.flags))
			s.fill()
			story.past(s)
			s.noteWhatIsStored()

			t.Log("the upgrade")
			story.switching(s)
			s.start(s.targets...)
			s.awaitService()
			s.expectWhatWasStored()
			if e == releases.Previous {
				s.finishUpgrade()
			}

			t.Log("a takeover and a power loss, on the new release")
			s.expectEpochsToRise(s.failOverFromWest)
			s.expectEpochsToRise(s.losePowerAndRecover)
			s.expectTheBackupToRestore()
		})
	}
}

// The pasts, all on the previous release.

func (s *site) stayQuiet() {}

// wear leaves raised epochs, a ledger with open and closed items, and a backlog in both directions.
func (s *site) wear() {
	s.raiseEpochs()
	s.raiseEpochs()
	s.takeOver()
	s.rejoin()
	items := s.list("west-0", "/v1/stranded")
	if len(items) != len(s.stranded) {
		s.t.Fatalf("%d writes were stranded, and the ledger has %v", len(s.stranded), items)
	}
	s.insist("west-0", "POST", fmt.Sprint("/v1/stranded/", items[0]["id"], "/discard"), "")
	s.insist("west-0", "POST", fmt.Sprint("/v1/stranded/", items[1]["id"], "/replay"), "")
	s.run("failback", "--to", "east")
	s.buildBacklog()
}

// raiseEpochs has East lose its power, and returns as soon as an epoch has risen.
func (s *site) raiseEpochs() {
	s.Must(s.WaitServing(s.t.Context()))
	before := s.tenant("west-0", "of-east").Epoch
	step := uint64(generation.Step)
	if s.founder == releases.First {
		step = 1e12
	}
	s.powerOff("east")
	s.start("east")
	harness.Eventually(s.t, "the epochs rise", func() error {
		if now := s.tenant("west-0", "of-east").Epoch; now < before+step {
			return fmt.Errorf("it was %d, and is %d", before, now)
		}
		return nil
	})
	s.epochsMayRise = true
}

func (s *site) buildBacklog() {
	s.Must(s.WaitServing(s.t.Context()))
	s.epochsMayRise = false
	setQuota := func() { s.insist("east-0", "PUT", "/v1/tenants/of-east/quota", `{"max_bytes": 2000000}`) }
	if s.founder.Level >= release.Rolling { // A cut then refuses that.
		setQuota()
		setQuota = func() {}
	}
	s.Must(s.Cut())
	for i := range 20 {
		s.writes = append(s.writes,
			s.put("east-0", "of-east", fmt.Sprint("unsent-", i), "1"), s.put("west-0", "of-west", fmt.Sprint("unsent-", i), "2"))
	}
	setQuota()
	s.insist("west-0", "DELETE", "/v1/tenants/of-west/records/large", "")
}

// strand has East acknowledge writes that West never gets, and die.
func (s *site) strand() {
	s.Must(s.WaitServing(s.t.Context()))
	s.run("failback", "--to", "east")
	s.Must(s.Cut())
	for i := range 3 {
		s.stranded = append(s.stranded, s.put("east-0", "of-east", fmt.Sprint("stranded-", i), "3"))
	}
	s.Must(s.Kill("east"))
}

func (s *site) takeOver() {
	s.strand()
	s.writeAsSurvivor()
}

// takeOverByDate has West be away before its order, so that the order's date becomes its term.
func (s *site) takeOverByDate() {
	s.strand()
	s.Must(s.Pause("west"))
	time.Sleep(longerThanALease)
	s.Must(s.Resume("west"))
	s.run("failover", "--from", "east", "--confirm-down", "--yes")
	s.writeAsSurvivor()
	if epoch := s.tenant("west-0", "of-east").Epoch; epoch < 1e9 {
		s.t.Fatalf("the epoch %d is not of a dated term", epoch)
	}
}

func (s *site) takeOverByDateAndRejoin() {
	s.takeOverByDate()
	s.rejoin()
}

func (s *site) writeAsSurvivor() {
	for _, tenant := range tenants {
		s.writes = append(s.writes, s.put("west-0", tenant, "taken-over", "4"))
	}
}

func (s *site) rejoin() {
	s.Must(s.Heal())
	s.start("east")
	s.run("status", "--wait", "80s")
}

// The ways from one binary to the other.

// longerThanALease is how long an upgrade takes at least. A restart within a lease would be an easier case.
const longerThanALease = 7 * time.Second

func (s *site) switchAfter(end func(target string) error) {
	for _, target := range s.targets {
		s.Must(end(target))
	}
	s.Must(s.Heal())
	s.install(s.current)
	time.Sleep(longerThanALease)
	s.epochsMayRise = s.epochsMayRise || s.doubtsItsStop()
}

// doubtsItsStop reports whether a stop of the whole cluster raises the epochs and lists a possible loss. It does once a
// release with histories has run.
func (s *site) doubtsItsStop() bool { return s.founder != releases.First }

func (s *site) stopAndSwitch() { s.switchAfter(s.Stop) }

func (s *site) killAndSwitch() { s.switchAfter(s.Kill) }

func (s *site) rebootAndSwitch() {
	s.killAndSwitch()
	s.powerOff("east", "west")
	s.rebooted, s.epochsMayRise = true, true
}

// switchAmidCrashes kills the new binary ever later in its start. One node also finds a migration half written.
func (s *site) switchAmidCrashes() {
	s.killAndSwitch()
	s.Must(os.WriteFile(filepath.Join(s.Node("east-1").Data, "IDENTITY.new"), []byte(`{"format":1`), 0o600))
	for life := 5 * time.Millisecond; life < 3*time.Second; life *= 2 {
		s.start(s.targets...)
		time.Sleep(life)
		for _, target := range s.targets {
			s.Must(s.Kill(target))
		}
	}
}

// switchOneNodeFirst tries a rolling upgrade, and then to go back, before it does as the changelog says.
func (s *site) switchOneNodeFirst() {
	const node = "west-2"
	s.Must(s.Stop(node))
	s.install(s.current)
	s.start(node)
	harness.Eventually(s.t, "each release names the mismatch", func() error {
		for _, said := range []string{s.Do("west-0", "GET", "/v1/status", "").Body, s.LogTail(node, 30)} {
			if !strings.Contains(said, release.MismatchAlarm) {
				return errors.New(said)
			}
		}
		return nil
	})
	s.Must(s.Stop(node))
	s.install(s.old)
	s.start(node)
	harness.Eventually(s.t, "the earlier release goes on if it knows the folder's level, or else refuses it", func() error {
		if s.founder.Level >= release.Oldest {
			return s.Do(node, "GET", "/readyz", "").OK()
		}
		if log := s.LogTail(node, 5); s.Running(node) || !strings.Contains(log, "too new for release") {
			return fmt.Errorf("its log ends with %s", log)
		}
		return nil
	})
	s.stopAndSwitch()
}

// What follows, on the new release.

// awaitService gives no word unless machines have rebooted.
func (s *site) awaitService() {
	if s.rebooted {
		s.run("recover", "--yes")
	}
	s.run("status", "--wait", "80s")
}

// finishUpgrade demands that what was stored also outlasts the change of level.
func (s *site) finishUpgrade() {
	s.run("upgrade", "finish")
	s.expectWrites("east-1")
	s.expectFeatures("west-1")
	s.run("verify")
}

func (s *site) failOverFromWest() (raised []string) {
	for _, name := range tenants {
		if s.tenant("east-0", name).Owner == "west" {
			raised = append(raised, name)
		}
	}
	s.Must(s.Kill("west"))
	if !slices.Contains(s.targets, "witness") {
		s.run("failover", "--from", "west", "--confirm-down", "--yes")
	}
	for _, name := range tenants {
		s.put("east-0", name, "failed-over", "5")
	}
	s.start("west")
	s.run("status", "--wait", "80s")
	return raised
}

func (s *site) losePowerAndRecover() (raised []string) {
	s.powerOff("east", "west")
	s.rebooted = true
	s.start("east", "west")
	s.awaitService()
	return tenants
}
