package results

import (
	"fmt"
	"slices"
	"sort"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Report is a run in figures. docs/development/benchmark.md defines them.
type Report struct {
	Workload string `json:"workload"`
	Tenants  int    `json:"tenants"`
	Verdict
	Phases    []Phase    `json:"phases"`
	Drains    []Drain    `json:"drains,omitempty"`
	Takeovers []Takeover `json:"takeovers,omitempty"`
	Orders    []Order    `json:"orders,omitempty"`

	PeakNodeMemoryBytes      uint64 `json:"peak_node_memory_bytes"`
	PeakGeneratorMemoryBytes uint64 `json:"peak_generator_memory_bytes"`
}

// Phase is one phase in figures.
type Phase struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`

	WritesPerS        float64 `json:"writes_per_s"`
	ReadsPerS         float64 `json:"reads_per_s"`
	OfferedWritesPerS float64 `json:"offered_writes_per_s"`
	OfferedReadsPerS  float64 `json:"offered_reads_per_s"`

	// Of all operations: the misses; those of them refused as overloaded; the expected refusals.
	FailedShare  float64 `json:"failed_share"`
	ShedShare    float64 `json:"shed_share"`
	RefusedShare float64 `json:"expected_refusal_share"`
	// By series and code.
	Misses   map[string]uint64 `json:"misses,omitempty"`
	Refusals map[string]uint64 `json:"expected_refusals,omitempty"`
	// LastMissS is the end of the last second with a miss, from the start of the phase.
	LastMissS float64 `json:"last_miss_s"`
	// Of the writes and of the reads that were answered.
	ConditionFailedShare float64 `json:"precondition_failed_share"`
	NotFoundShare        float64 `json:"not_found_share"`

	ServerCoresBusy     float64 `json:"server_cores_busy"`
	ServerMicrosPerOp   float64 `json:"server_cpu_us_per_op"`
	GatewayCoresBusy    float64 `json:"gateway_cores_busy,omitempty"`
	PeakNodeMemoryBytes uint64  `json:"peak_node_memory_bytes"`

	// A remote write was sent to the region that is not the owner, or waited for a takeover. SingleWriteMs and BatchMs
	// divide WriteMs by the number of records. The others' figures leave out the large and the hot tenants.
	WriteMs           Percentiles `json:"write_ms"`
	ReadMs            Percentiles `json:"read_ms"`
	RemoteWriteMs     Percentiles `json:"far_write_ms"`
	TokenReadMs       Percentiles `json:"token_read_ms"`
	RemoteTokenReadMs Percentiles `json:"far_token_read_ms"`
	ListMs            Percentiles `json:"list_ms"`
	LagMs             Percentiles `json:"lag_ms"`
	SingleWriteMs     Percentiles `json:"single_write_ms,omitzero"`
	BatchMs           Percentiles `json:"batch_ms,omitzero"`
	OthersWriteMs     Percentiles `json:"others_write_ms,omitzero"`
	OthersReadMs      Percentiles `json:"others_read_ms,omitzero"`

	// As the regions' status reported them.
	PeakLagSeconds float64 `json:"peak_lag_seconds"`
	PeakBacklog    uint64  `json:"peak_backlog_events"`
	// LagUnknown says that some status did not know its lag, so the true peak may be higher.
	LagUnknown bool `json:"lag_unknown,omitempty"`

	GeneratorLateMs    Percentiles `json:"generator_late_ms"`
	GeneratorCoresBusy float64     `json:"generator_cores_busy"`
	// GeneratorBottleneck says why the phase may have measured the generator, if it may.
	GeneratorBottleneck string `json:"generator_bottleneck,omitempty"`
}

// Dropped is the code of an operation that was never sent, because too many were unanswered.
const Dropped = "dropped"

// Report works out the figures.
func (r *Raw) Report() *Report {
	report := &Report{
		Workload: r.Workload.Name, Tenants: r.Workload.AllTenants(), Verdict: r.Verdict,
		Drains: r.drains(), Takeovers: r.takeovers(), Orders: r.orders(),
	}
	for i := range r.Workload.Phases {
		report.Phases = append(report.Phases, r.phase(i))
	}
	for _, u := range r.Usage {
		report.PeakNodeMemoryBytes = max(report.PeakNodeMemoryBytes, u.MemoryBytes)
	}
	for _, g := range r.Generators {
		report.PeakGeneratorMemoryBytes = max(report.PeakGeneratorMemoryBytes, g.PeakMemoryBytes)
	}
	return report
}

func (r *Raw) phase(i int) Phase {
	plan := r.Workload.Phases[i]
	from, to := r.Workload.Start(i).Seconds(), r.Workload.Start(i+1).Seconds()
	seconds := r.secondsBetween(from, to)
	p := Phase{
		Name: plan.Name, Seconds: plan.Seconds, OfferedWritesPerS: plan.WritesPerS, OfferedReadsPerS: plan.ReadsPerS,
		WriteMs: percentiles(seconds, Write), ReadMs: percentiles(seconds, Read),
		RemoteWriteMs:     percentiles(seconds, RemoteWrite),
		TokenReadMs:       percentiles(seconds, TokenRead, RemoteTokenRead),
		RemoteTokenReadMs: percentiles(seconds, RemoteTokenRead),
		ListMs:            percentiles(seconds, List), LagMs: percentiles(seconds, Lag),
		SingleWriteMs: percentiles(seconds, SingleWrite), BatchMs: percentiles(seconds, Batch),
		OthersWriteMs: percentiles(seconds, OthersWrite), OthersReadMs: percentiles(seconds, OthersRead),
		GeneratorLateMs: percentiles(seconds, Lateness),
		ServerCoresBusy: (r.cpuAt(to) - r.cpuAt(from)) / plan.Seconds,
	}
	r.count(&p, seconds)
	p.ServerMicrosPerOp = ratio(1e6*p.ServerCoresBusy, p.WritesPerS+p.ReadsPerS)
	for _, u := range r.Usage {
		if from <= u.At && u.At <= to {
			p.PeakNodeMemoryBytes = max(p.PeakNodeMemoryBytes, u.MemoryBytes)
		}
	}
	for _, s := range r.statusesBetween(from, to) {
		p.PeakLagSeconds, p.PeakBacklog = max(p.PeakLagSeconds, s.LagSeconds), max(p.PeakBacklog, s.Backlog)
		p.LagUnknown = p.LagUnknown || s.LagUnknown
	}
	r.judgeGenerators(&p, i)
	return p
}

func (r *Raw) count(p *Phase, seconds []Second) {
	var offered, writes, reads, conditionsFailed, notFound, missed, shed, refused uint64
	p.Misses, p.Refusals = map[string]uint64{}, map[string]uint64{}
	for _, s := range seconds {
		offered = offered + s.Offered
		writes = writes + s.Writes
		reads = reads + s.Reads
		conditionsFailed, notFound = conditionsFailed+s.ConditionsFailed, notFound+s.NotFound
		for _, refusals := range s.Refusals {
			name := fmt.Sprintf("%s %s", refusals.Series, refusals.Code)
			if r.expected(refusals, s.At) {
				p.Refusals[name] += refusals.Count
				refused += refusals.Count
				continue
			}
			p.Misses[name] += refusals.Count
			p.LastMissS = s.At + 1 - seconds[0].At
			missed += refusals.Count
			if refusals.Code == pb.Code_CODE_OVERLOADED.Name() {
				shed += refusals.Count
			}
		}
	}
	p.WritesPerS, p.ReadsPerS = float64(writes)/p.Seconds, float64(reads)/p.Seconds
	p.FailedShare, p.ShedShare, p.RefusedShare = ratio(missed, offered), ratio(shed, offered), ratio(refused, offered)
	// These two are of the phase's own operations, however late those were answered.
	p.ConditionFailedShare = ratio(conditionsFailed, conditionsFailed+timed(seconds, Write, RemoteWrite))
	p.NotFoundShare = ratio(notFound, timed(seconds, Read, TokenRead, RemoteTokenRead, List))
}

// timed counts the operations of some series that were answered.
func timed(seconds []Second, series ...Series) uint64 {
	return uint64(percentiles(seconds, series...).Count)
}

// judgeGenerators says whether the generators' own delay could be a large part of what they measured.
func (r *Raw) judgeGenerators(p *Phase, phase int) {
	const busyShare, lateMs, lateShare = 0.8, 1.0, 0.25
	counted := map[string]bool{}
	for _, g := range r.Generators {
		for name, cores := range g.Gateways {
			if !counted[name] {
				counted[name], p.GatewayCoresBusy = true, p.GatewayCoresBusy+cores[phase]
			}
		}
		p.GeneratorCoresBusy += g.CoresBusy[phase]
		if g.CoresBusy[phase] > busyShare*float64(g.Cores) {
			p.GeneratorBottleneck = fmt.Sprintf("part %d kept %.1f of its %d cores busy", g.Part, g.CoresBusy[phase], g.Cores)
		}
	}
	if late := p.GeneratorLateMs.P99; late > lateMs && late > lateShare*max(p.WriteMs.P99, p.ReadMs.P99) {
		p.GeneratorBottleneck = fmt.Sprintf("1%% of operations were sent over %.1f ms late", late)
	}
}

// cpuAt interpolates between the samples of usage.
func (r *Raw) cpuAt(at float64) float64 {
	if len(r.Usage) < 2 {
		return 0
	}
	i := sort.Search(len(r.Usage), func(i int) bool { return r.Usage[i].At > at })
	i = min(max(i, 1), len(r.Usage)-1)
	before, after := r.Usage[i-1], r.Usage[i]
	return before.CPUSeconds + (after.CPUSeconds-before.CPUSeconds)*ratio(at-before.At, after.At-before.At)
}

func (r *Raw) secondsBetween(from, to float64) []Second {
	return between(r.Seconds, from, to, func(s Second) float64 { return s.At })
}

func (r *Raw) statusesBetween(from, to float64) []Status {
	return between(r.Statuses, from, to, func(s Status) float64 { return s.At })
}

// between returns the items from one time until just before another.
func between[T any](items []T, from, to float64, at func(T) float64) []T {
	items = items[:sort.Search(len(items), func(i int) bool { return at(items[i]) >= to })]
	return slices.Clip(items[sort.Search(len(items), func(i int) bool { return at(items[i]) >= from }):])
}

func ratio[N uint64 | float64](part, whole N) float64 {
	if whole == 0 {
		return 0
	}
	return float64(part) / float64(whole)
}
