// Package simulation runs whole clusters of the real core on simulated machines, under faults drawn
// from a seed, and judges what the clients saw.
//
// A run has four parts: the cluster forms; clients work while faults overlap; every fault ends, and
// the cluster must recover, with no help but true words; and the history is checked. The same seed
// gives the same run, message for message.
//
// The plan of faults has its own random numbers, so a seed keeps its faults when the code changes.
package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"tidewell.dev/homeport/internal/machine/sim"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

// recoveryLimit is how long the cluster may take over anything once no fault is left.
const recoveryLimit = 90 * time.Second

// The seeds from firstDamagingSeed up to twice that have damaged disks too. Their nodes are smaller and their documents
// larger, which would change the runs of all the seeds that are kept.
const firstDamagingSeed = 1_000_000_000

// The seeds from firstStorySeed up to endOfStorySeeds open with one of the stories in stories.go, and have further kinds of fault.
const firstStorySeed, endOfStorySeeds = 2_000_000_000, 3_000_000_000

// The seeds from firstCopiesSeed on have nothing but the ordeal of copies, with which half of the others end.
// Those from firstLoneRiftSeed on have no other fault beside it.
const firstCopiesSeed, firstLoneRiftSeed = endOfStorySeeds, 4_000_000_000

// The seeds from firstAlikeSeed on repeat all those kinds, with documents that a tenant's dictionary compresses.
const firstAlikeSeed = 10_000_000_000

// The seeds from firstStockSeed on repeat all of that, with orders that add to, merge into and check records of stock.
const firstStockSeed = 2 * firstAlikeSeed

// The seeds from firstBulkSeed on repeat all of that, with the market's Bulk traffic, and a bulk replay after each part.
const firstBulkSeed = 2 * firstStockSeed

// The seeds from firstFeedSeed on repeat all of that, with consumers of the change feed.
const firstFeedSeed = 2 * firstBulkSeed

// The seeds from firstCellsSeed on repeat all of that, in regions of several cells. See cells.go.
const firstCellsSeed = 2 * firstFeedSeed

// kindOf returns a seed of the same kind that is below firstAlikeSeed.
func kindOf(seed uint64) uint64 { return seed % firstAlikeSeed }

var regions = [...]pb.Region{pb.East, pb.West}

// Result is what one run showed.
type Result struct {
	// Setting describes the cluster and the kinds of fault that the seed chose.
	Setting string
	History *history.History
	// Report is nil if the run failed before its history could be judged.
	Report *history.Report
	// Trace is a hash of every message and answer, with its time.
	Trace uint64
	// Mixed is how long some region had more than one node that led shards.
	Mixed time.Duration
	// Steps counts those of `homeport recover` that the operator took.
	Steps int
	Err   error
}

// run is one simulated cluster with its clients and its faults.
type run struct {
	setting
	seed  uint64
	world *sim.World
	log   *slog.Logger
	// plan draws the setting and the faults; the world draws everything else.
	plan *rand.Rand
	// leasePlan draws the lengths of leases.
	leasePlan *rand.Rand

	*cluster
	// upgrade is nil in a cluster that was founded on this release.
	upgrade *upgrade

	network *network
	clients *clients
	history *history.History
	trace   trace
	fences
	truth truth
	mixed time.Duration
	steps int
	// revocations are those of credentials that were acknowledged.
	revocations []revocation
	// lasting is the faults that end only when the cluster has recovered.
	lasting []*history.Fault
	// active counts the faults that are yet to be undone.
	active int
	// diskLost says which regions have lost a disk. One more might take the last copy of a write.
	diskLost map[pb.Region]bool
	harm     map[pb.Region]*harm
	// destroyed is the machine that each region has lost for good, if any.
	destroyed map[pb.Region]*process
	// keptDown counts the words in force that each region is down.
	keptDown map[pb.Region]int
	// regionLost is the region that has lost all its disks, if one has.
	regionLost pb.Region
	// leapt is how far all clocks have leapt ahead of the history's. See aging.go.
	leapt time.Duration
	// indexed has each tenant as each region showed it, once all work on indexes had ended.
	indexed []*pb.Tenant
	errs    []error
}

// drawRun returns the cluster of one seed, which has yet to be formed.
func drawRun(seed uint64, logs slog.Handler) *run {
	r := newRun(seed, logs, func(plan *rand.Rand) setting {
		s := drawSetting(plan)
		if seed >= firstCellsSeed {
			s.addCells(rand.New(rand.NewPCG(seed, 910)))
		}
		kind := kindOf(seed)
		s.damaging = kind >= firstDamagingSeed && kind < 2*firstDamagingSeed
		if kind >= firstStorySeed && kind < endOfStorySeeds {
			s.openWith(&stories[(kind-firstStorySeed)%uint64(len(stories))])
		}
		return s
	})
	r.vouchAfter = r.drawVouchAfter(rand.New(rand.NewPCG(seed, 60)))
	if r.vouchAfter != 0 && rand.New(rand.NewPCG(seed, 1060)).IntN(2) == 0 || expires(seed) {
		r.correctCalendars()
	}
	return r
}

// Run simulates the cluster of one seed. What its nodes log goes to logs.
func Run(seed uint64, logs slog.Handler) Result {
	upgrade := upgradeOf(seed)
	seed %= firstUpgradeSeed
	r := drawRun(seed, logs)
	r.upgrade = upgrade
	copies := func() { r.sufferCopies(rand.New(rand.NewPCG(seed, 81))) }
	if kindOf(seed) >= firstLoneRiftSeed {
		return r.through(r.sufferCopiesAlone)
	}
	if kindOf(seed) >= firstCopiesSeed {
		return r.through(copies)
	}
	ordeals := []func(){r.suffer}
	if r.story != nil {
		ordeals = []func(){r.tellStory, func() { r.reopen(); r.suffer() }}
	}
	if plan := rand.New(rand.NewPCG(seed, 43)); !r.twoSites && plan.IntN(2) == 0 {
		ordeals = append(ordeals, func() { r.encore(plan) })
	}
	if plan := rand.New(rand.NewPCG(seed, 61)); plan.IntN(2) == 0 {
		ordeals = append(ordeals, func() { r.blackOut(plan) })
	}
	if plan := rand.New(rand.NewPCG(seed, 62)); plan.IntN(2) == 0 {
		ordeals = append(ordeals, func() { r.awaitLatecomer(plan) })
	}
	// Damage spares the last sound replica of a record by counting, which copies would upset.
	if !r.damaging && rand.New(rand.NewPCG(seed, 84)).IntN(2) == 0 {
		ordeals = append(ordeals, copies) // last, so that a seed which is kept first goes through all that it failed on
	}
	return r.through(ordeals...)
}

// through forms the cluster, and puts it through each ordeal in turn. The history is judged after each, so that
// what a later fault excuses, such as a loss of disks, hides nothing that went wrong before it.
func (r *run) through(ordeals ...func()) (result Result) {
	result = Result{Setting: r.String(), History: r.history}
	defer func() {
		if p := recover(); p != nil {
			r.failf("panic: %v\n%s", p, debug.Stack())
		} else {
			r.logReplicas()
			r.shutDown()
		}
		result.Trace, result.Mixed, result.Err = r.trace.sum, r.mixed, errors.Join(r.errs...)
		result.Steps = r.steps
	}()

	judge := func() {
		r.checkFences()
		r.checkBothWrites()
		for _, t := range r.indexed {
			r.checkDefinitionsKept(t)
		}
		result.Report = history.Check(r.history)
		if err := result.Report.Err(); err != nil {
			r.errs = append(r.errs, err)
		}
	}
	if isAged(r.seed) {
		ordeals = r.withAge(ordeals)
	}
	parts := []func(){r.form}
	for _, ordeal := range ordeals {
		parts = append(parts, ordeal, r.recover, r.checkRepaired, r.checkPurged)
		parts = append(parts, r.awaitExpiries, r.reconcile, r.awaitExpiries, r.checkIndexes)
		parts = append(parts, r.checkReplicas, r.checkTables, r.checkCredentials, r.drainFeed, r.observe, judge)
		parts = append(parts, r.checkOneLevel, r.forgetUpsets)
	}
	for _, part := range parts {
		if part(); len(r.errs) > 0 {
			break
		}
	}
	return result
}

func newRun(seed uint64, logs slog.Handler, draw func(*rand.Rand) setting) *run {
	r := &run{
		seed: seed, world: sim.NewWorld(seed), plan: rand.New(rand.NewPCG(seed, 1)),
		history: &history.History{
			AbandonedUntil: map[string]time.Duration{}, SurvivorAt: map[pb.Region][]time.Duration{},
		},
		diskLost: map[pb.Region]bool{}, destroyed: map[pb.Region]*process{},
		truth: newTruth(), keptDown: map[pb.Region]int{}, harm: map[pb.Region]*harm{},
		fences: fences{
			oldLeaseExpired: map[takeover]time.Duration{}, latest: map[pb.Region]uint64{},
			tookOver: map[pb.Region][]leaseExpiry{}, entered: map[shardTerm]time.Duration{},
		},
	}
	r.world.Logs, r.world.Sent = logs, r.traceMessage
	r.log = r.world.Log()
	r.setting = draw(r.plan)
	if !r.charged {
		r.undoStepEntries = drawUndoStep(rand.New(rand.NewPCG(seed, 4)))
		r.stepTenants = drawStepTenants(rand.New(rand.NewPCG(seed, 620)))
	}
	r.pieceBytes = drawPieceBytes(rand.New(rand.NewPCG(seed, 20)))
	r.actsLarge = rand.New(rand.NewPCG(seed, 1640)).IntN(3) == 0
	r.witnessHasFolder = rand.New(rand.NewPCG(seed, 83)).IntN(4) != 0
	r.leasePlan = rand.New(rand.NewPCG(seed, 42))
	r.leases = drawLeases(r.leasePlan)
	r.network = newNetwork(r.world)
	r.cluster = newCluster(r)
	r.clients = newClients(r, seed)
	return r
}

func (r *run) failf(format string, args ...any) {
	r.errs = append(r.errs, fmt.Errorf("at %v: %w", r.world.Now().Round(time.Millisecond), fmt.Errorf(format, args...)))
}

// await lets time pass until try succeeds, and fails the run if that takes too long.
func (r *run) await(what string, try func() error) bool {
	for deadline := r.world.Now() + recoveryLimit; len(r.errs) == 0; r.world.Run(500 * time.Millisecond) {
		err := try()
		if err == nil {
			return true
		}
		if r.world.Now() > deadline {
			r.failf("%s did not happen within %v: %w", what, recoveryLimit, err)
		}
	}
	return false
}

func (r *run) awaitRest(after string) bool {
	return r.awaitWithOperator("rest after "+after, func() error {
		err := history.AtRest(r.clients.ask)
		if err != nil && saysDamaged(err.Error()) {
			r.replaceRuinedRecords()
		}
		return err
	})
}

// form starts every process, a little apart, and creates the tenants.
func (r *run) form() {
	for _, p := range r.processes {
		r.world.After(r.world.Between(0, 500*time.Millisecond), func() { r.start(p) })
	}
	r.world.Run(time.Second)
	r.await("the founding", func() error {
		if call := r.clients.ask(pb.East, &pb.Request{Body: &pb.Request_Init{Init: &pb.InitRequest{}}}); !call.OK() {
			return fmt.Errorf("%v", call)
		}
		return nil
	})
	if r.awaitRest("the start") {
		r.issueCredentials()
		r.clients.createTenants()
		r.watch()
		r.watchLogs()
		r.supervise()
	}
}

// suffer runs the clients through the plan of faults, until the last has been undone.
func (r *run) suffer() {
	r.loadOneCell(rand.New(rand.NewPCG(r.seed, 912)))
	r.watchLag(rand.New(rand.NewPCG(r.seed, 9)))
	r.clients.start()
	r.orphanReseed(rand.New(rand.NewPCG(r.seed, 21)))
	r.overlapFaults(patient)
}

func (r *run) overlapFaults(operator temper) {
	r.planFaults()
	r.planChores()
	r.planUpgrade(rand.New(rand.NewPCG(r.seed, 1400)))
	r.planShardMoves(rand.New(rand.NewPCG(r.seed, 911)))
	r.planRevocations(rand.New(rand.NewPCG(r.seed, 30)))
	r.planBadLinks(rand.New(rand.NewPCG(r.seed, 2)))
	r.planBlowsAtLeaders(rand.New(rand.NewPCG(r.seed, 3)))
	r.planNoRoom(rand.New(rand.NewPCG(r.seed, 5)))
	r.planSickNodes(rand.New(rand.NewPCG(r.seed, 1460)))
	r.planRareDisasters(rand.New(rand.NewPCG(r.seed, 41)))
	r.planDamage(rand.New(rand.NewPCG(r.seed, 61)))
	r.planFurtherFaults(rand.New(rand.NewPCG(r.seed, 71)))
	r.planCalendarSteps(rand.New(rand.NewPCG(r.seed, 1940)))
	r.standBy(rand.New(rand.NewPCG(r.seed, 80)), operator)
	r.world.Run(r.duration)
	r.calmDown()
}

// calmDown waits for the last fault to be undone, and stops the clients.
func (r *run) calmDown() {
	r.world.RunUntil(time.Hour, func() bool { return r.active == 0 || len(r.errs) > 0 })
	r.world.Run(2 * time.Second)
	r.clients.stop()
	r.world.Run(max(r.network.quiet-r.world.Now(), 0)) // a request that is still on its way may yet be applied
}

// recover demands that the cluster comes to rest, and that everything then works again.
func (r *run) recover() {
	r.log.Info("every fault has ended")
	r.network.calm()
	recovered := func() error { return cmp.Or(r.allReady(), r.allConfirmed(), r.noneLeftBehind()) }
	if !r.awaitRest("the faults") || !r.awaitWithOperator("every copy's recovery", recovered) {
		return
	}
	for _, f := range r.lasting {
		f.End = r.world.Now()
	}
	for _, region := range regions {
		r.await("a failback to "+region.Name(), func() error { return r.failBack(region) })
	}
	r.awaitWithOperator("a write to every tenant", r.clients.writeEverywhere)
	r.await("an answer to every request", r.clients.allAnswered)
	r.await("the end of every operation", r.clients.allEnded)
	if r.awaitRest("the last writes") {
		r.await("a short lag", r.caughtUp)
	}
}

func (r *run) observe() {
	r.await("the final observations", func() error { return r.history.Observe(r.clients.ask) })
}
