package simulation

import (
	"flag"
	"fmt"
	"log/slog"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewell.dev/homeport/test/history"
)

var (
	from   = flag.Uint64("from", 1, "the first seed")
	seeds  = flag.Uint64("seeds", 20, "how many seeds to run")
	loaded = flag.Uint64("loaded", uint64(len(outages)), "how many seeds to run under load")
	told   = flag.Uint64("told", 15, "how many times to tell each story alone")
	replay = flag.Uint64("seed", 0, "run only this seed, with the nodes' logs")
	tenant = flag.String("tenant", "", "with -seed, also print this tenant's timeline")
)

func TestSeeds(t *testing.T) {
	if *replay != 0 {
		result := Run(*replay, slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{Level: slog.LevelDebug}))
		if *tenant != "" {
			result.History.Show(os.Stdout, *tenant)
		}
		t.Log(result.Setting, "\n", result.Report)
		judge(t, *replay, result)
		return
	}
	var list []uint64
	for i := range *seeds {
		list = append(list, *from+i)
	}
	runAll(t, list)
}

func TestSeedsWithDamagedDisks(t *testing.T) {
	var list []uint64
	for i := range max(*seeds/2, 1) {
		list = append(list, firstDamagingSeed+*from+i)
	}
	runAll(t, list)
}

func TestSeedsWithStories(t *testing.T) {
	var list []uint64
	for i := range max(*seeds/2, uint64(len(stories))) {
		list = append(list, firstStorySeed+*from+i)
	}
	runAll(t, list)
}

func TestSeedsWithDictionaries(t *testing.T) {
	var list []uint64
	for i := range max(*seeds/20, 1) {
		for _, kind := range []uint64{0, firstDamagingSeed, firstStorySeed, firstCopiesSeed} {
			list = append(list, firstAlikeSeed+kind+*from+i)
		}
	}
	runAll(t, list)
}

func TestSeedsWithStock(t *testing.T) {
	var list []uint64
	for i := range max(*seeds/10, 1) {
		for _, kind := range []uint64{0, firstDamagingSeed, firstStorySeed, firstCopiesSeed, firstAlikeSeed} {
			list = append(list, firstStockSeed+kind+*from+i)
		}
	}
	runAll(t, list)
}

func TestSeedsWithOrdering(t *testing.T) { runAll(t, seedsOfEveryKind(orderingSeeds)) }

func TestSeedsWithIndexes(t *testing.T) { runAll(t, seedsOfEveryKind(indexedSeeds)) }

// The further seeds each have a stranded expiry that the checker once put on the wrong branch.
func TestSeedsWithExpiry(t *testing.T) {
	runAll(t, append(seedsOfEveryKind(expiringSeeds), 18_000_100, 2_008_000_005))
}

func seedsOfEveryKind(traffic uint64) (list []uint64) {
	for i := range max(*seeds/10, 1) {
		kinds := []uint64{0, firstDamagingSeed, firstStorySeed, firstCopiesSeed, deletingSeeds, agedSeeds, firstUpgradeSeed, firstRollingSeed}
		for _, kind := range append(kinds, firstFeedSeed+firstBulkSeed+firstStockSeed+firstAlikeSeed) {
			list = append(list, traffic+kind+*from+i)
		}
	}
	return list
}

func TestSeedsInBulk(t *testing.T) {
	var list []uint64
	for i := range max(*seeds/20, 1) {
		for _, kind := range []uint64{0, firstDamagingSeed, firstStorySeed, firstStockSeed} {
			list = append(list, firstBulkSeed+kind+*from+i)
		}
	}
	runAll(t, list)
}

func TestSeedsWithConsumers(t *testing.T) {
	var list []uint64
	for i := range max(*seeds/20, 1) {
		for _, kind := range []uint64{0, firstDamagingSeed, firstStorySeed, firstBulkSeed + firstStockSeed + firstAlikeSeed} {
			list = append(list, firstFeedSeed+kind+*from+i)
		}
	}
	runAll(t, list)
}

func TestSeedsWithConsumersOfEvents(t *testing.T) {
	var list []uint64
	for i := range max(*seeds/20, 1) {
		for _, kind := range []uint64{deletingSeeds, firstStorySeed, firstUpgradeSeed + firstBulkSeed} {
			list = append(list, firstFeedSeed+eventSeeds+kind+*from+i)
		}
	}
	runAll(t, list)
}

func TestSeedsWithCells(t *testing.T) {
	var list []uint64
	for i := range max(*seeds/20, 1) {
		for _, kind := range []uint64{0, firstDamagingSeed, firstStorySeed, firstCopiesSeed} {
			list = append(list, firstCellsSeed+kind+*from+i)
		}
	}
	runAll(t, list)
}

func TestSeedsWithAnUpgrade(t *testing.T) {
	const everyTraffic = firstFeedSeed + firstBulkSeed + firstStockSeed + firstAlikeSeed
	var list []uint64
	for i := range max(*seeds/20, 1) {
		for _, kind := range []uint64{0, everyTraffic, everyTraffic + 500_000_000, everyTraffic + firstStorySeed} {
			list = append(list, firstUpgradeSeed+kind+*from+i, firstRollingSeed+kind+*from+i)
		}
	}
	runAll(t, list)
}

func TestSeedsWithDeletions(t *testing.T) {
	var list []uint64
	for i := range max(*seeds/20, 1) {
		for _, kind := range []uint64{0, firstDamagingSeed, firstStorySeed, firstCopiesSeed, firstAlikeSeed} {
			list = append(list, deletingSeeds+kind+*from+i)
		}
		list = append(list, repeatedDeletionSeeds+*from+i, repeatedDeletionSeeds+firstLoneRiftSeed+*from+i)
	}
	runAll(t, list)
}

func TestSeedsOfOldClusters(t *testing.T) {
	var list []uint64
	for i := range max(*seeds/20, 1) {
		kinds := []uint64{0, firstDamagingSeed, firstStorySeed, firstCopiesSeed, deletingSeeds, firstUpgradeSeed}
		for _, kind := range append(kinds, firstFeedSeed+firstBulkSeed+firstStockSeed+firstAlikeSeed) {
			list = append(list, agedSeeds+kind+*from+i)
		}
	}
	runAll(t, list)
}

func TestSeedsWithSickNodes(t *testing.T) {
	var list []uint64
	for i := range max(*seeds/5, 1) {
		for _, kind := range []uint64{0, firstCellsSeed} {
			list = append(list, sickSeeds+kind+*from+i)
		}
	}
	runAll(t, list)
}

func TestSeedsWithCopies(t *testing.T) {
	var list []uint64
	for i := range *seeds {
		list = append(list, firstCopiesSeed+*from+i)
	}
	runAll(t, list)
}

// With no other fault and no operator, the originals write on undisturbed, which shows a second writer soonest.
func TestCopiesAlone(t *testing.T) {
	var list []uint64
	for i := range 3 * *seeds {
		list = append(list, firstLoneRiftSeed+*from+i)
	}
	runAll(t, list)
}

// A story alone takes a fraction of a run's time, so each can be told several times over.
func TestStories(t *testing.T) {
	for i := range *told * uint64(len(stories)) {
		seed := firstStorySeed + *from + i
		r := drawRun(seed, slog.DiscardHandler)
		t.Run(fmt.Sprint(r.story.name, "/", seed), func(t *testing.T) {
			t.Parallel()
			judge(t, seed, r.through(r.tellStory))
		})
	}
}

func TestSeedsWithOneTenantCached(t *testing.T) {
	for i := range max(*seeds/5, 1) {
		for _, seed := range []uint64{*from + i, firstDamagingSeed + *from + i} {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				r := drawRun(seed, slog.DiscardHandler)
				r.tenantCacheBytes = 400 * r.shards
				if result := r.through(r.suffer); result.Err != nil {
					t.Errorf("%s\n%v", result.Setting, result.Err)
				}
			})
		}
	}
}

func TestRecoveryUnderLoad(t *testing.T) {
	first, count, logs := *from, *loaded, slog.DiscardHandler
	if *replay != 0 {
		first, count, logs = *replay, 1, slog.NewTextHandler(os.Stdout, nil)
	}
	for seed := first; seed < first+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if result := RunUnderLoad(seed, logs); result.Err != nil {
				t.Errorf("replay it with: make simulate-load SEED=%d\n%s\n%v", seed, result.Setting, result.Err)
			}
		})
	}
}

func TestSeedsThatOnceFailed(t *testing.T) { runAll(t, keptSeeds(t)) }

var moreViolations = regexp.MustCompile(`(?m): and \d+ more$`)

// Bug 2202 is open, and whether its seed meets it changes with every change of timing. A story shows it each time.
func TestTheSeedOfAnItemThatIsRefusedForItsNumberShowsNothingElse(t *testing.T) {
	const seed = 92001400271
	result := Run(seed, slog.DiscardHandler)
	ofAnotherBug := func(v history.Violation) bool {
		needlessRefusal := strings.Contains(v.Summary, "a conflict that nothing accounts for") ||
			strings.Contains(v.Summary, "cannot be replayed for its number")
		return !needlessRefusal || !strings.Contains(v.String(), "number may have been given to another")
	}
	// A report keeps only the first few violations of a rule, and the rest may be of any bug.
	if result.Err != nil && result.Report != nil && result.Err.Error() == fmt.Sprint(result.Report.Err()) &&
		!moreViolations.MatchString(result.Err.Error()) &&
		!slices.ContainsFunc(result.Report.Violations, ofAnotherBug) {
		t.Skip("ran, and failed as expected: bug 2202 is a known issue")
	}
	judge(t, seed, result)
}

// The standing word spares a run the waits and the vouches in which many of those seeds found their bugs.
func TestSeedsThatOnceFailedWithoutAStandingWord(t *testing.T) {
	for _, seed := range keptSeeds(t) {
		r := drawRun(seed, slog.DiscardHandler)
		if r.vouchAfter == 0 {
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r.vouchAfter = 0
			if result := r.through(r.suffer); result.Err != nil {
				t.Errorf("%s\n%v", result.Setting, result.Err)
			}
		})
	}
}

func keptSeeds(t *testing.T) []uint64 {
	text, err := os.ReadFile("testdata/seeds.txt")
	if err != nil {
		t.Fatal(err)
	}
	var list []uint64
	for line := range strings.Lines(string(text)) {
		line, _, _ = strings.Cut(line, "#")
		for word := range strings.FieldsSeq(line) {
			seed, err := strconv.ParseUint(word, 10, 64)
			if err != nil {
				t.Fatal(err)
			}
			list = append(list, seed)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(list)))
}

func TestASeedGivesOneRun(t *testing.T) {
	traces := map[uint64]bool{}
	for i := range max(*seeds/5, 2) {
		first, second := Run(*from+i, slog.DiscardHandler), Run(*from+i, slog.DiscardHandler)
		if first.Trace != second.Trace {
			t.Errorf("seed %d gave the traces %x and %x (%s)", *from+i, first.Trace, second.Trace, first.Setting)
		}
		if traces[first.Trace] {
			t.Errorf("seed %d gave the trace of another seed", *from+i)
		}
		traces[first.Trace] = true
	}
}

func judge(t *testing.T, seed uint64, result Result) {
	if result.Err != nil {
		t.Errorf("seed %d failed; replay it with: make simulate SEED=%d\n%s\n%v", seed, seed, result.Setting, result.Err)
	}
}

// runAll runs the seeds on every core, and logs how much they exercised.
func runAll(t *testing.T, list []uint64) {
	var next atomic.Int64
	var workers sync.WaitGroup
	var sum totals
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < int64(len(list)); i = next.Add(1) - 1 {
				result := Run(list[i], slog.DiscardHandler)
				judge(t, list[i], result)
				sum.add(result)
			}
		})
	}
	workers.Wait()
	t.Log(&sum)
	if sum.runs >= 20 && sum.mixed == 0 {
		t.Error("no run had a region with several leaders")
	}
}

type totals struct {
	mu                  sync.Mutex
	runs, failed, mixed int
	steps               int
	history.Report
}

func (s *totals) add(result Result) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.runs++
	s.steps += result.Steps
	if result.Err != nil {
		s.failed++
	}
	if result.Mixed >= 5*time.Second {
		s.mixed++
	}
	if r := result.Report; r != nil {
		s.Calls += r.Calls
		s.Faults += r.Faults
		s.Takeovers += r.Takeovers
		s.Acknowledged += r.Acknowledged
		s.Stranded += r.Stranded
		s.Lost += r.Lost
		s.Deleted += r.Deleted
		s.IndexPages += r.IndexPages
		s.Expiries += r.Expiries
		s.ExpiriesStranded += r.ExpiriesStranded
		s.WorkedOut += r.WorkedOut
		s.WorkedOutAgain += r.WorkedOutAgain
	}
}

func (s *totals) String() string {
	return fmt.Sprintf("%d runs, %d failed, %d with several leaders in a region: %d faults, %d takeovers, "+
		"%d steps of recovery, %d calls; %d writes acknowledged, %d stranded, %d lost with a region's disks; "+
		"%d with stock, and %d records of stock replayed without force; %d tenants deleted; %d pages of indexes; "+
		"%d expiries, %d of them stranded",
		s.runs, s.failed, s.mixed, s.Faults, s.Takeovers, s.steps, s.Calls, s.Acknowledged, s.Stranded, s.Lost,
		s.WorkedOut, s.WorkedOutAgain, s.Deleted, s.IndexPages, s.Expiries, s.ExpiriesStranded)
}
