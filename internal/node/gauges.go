package node

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewell.dev/homeport/internal/certs"
	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine/process"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	readyMetric = "homeport_ready"
	readyHelp   = "1 if /readyz would answer 200."

	// Anyone may scrape, and asking costs the region messages, so an answer is reused for this long.
	answerLife = time.Second
	answerWait = 2 * time.Second
)

// gauges reports what the core knows, as of the scrape.
type gauges struct {
	process *process.Process
	core    *core.Core
	keys    *certs.Keys

	mutex  sync.Mutex
	asked  time.Time
	vitals *core.Vitals
	status *pb.StatusResponse
}

// Describe says nothing, since which gauges there are depends on who answers.
func (g *gauges) Describe(chan<- *prometheus.Desc) {}

func (g *gauges) Collect(metrics chan<- prometheus.Metric) {
	out := sink(metrics)
	out.gauge(readyMetric, readyHelp, truth(g.core.Ready() && !g.core.Avoided() && !g.keys.Expired()))
	vitals, status := g.ask()
	if vitals != nil {
		out.node(vitals)
	}
	if status != nil {
		out.region(status)
	}
}

func (g *gauges) ask() (*core.Vitals, *pb.StatusResponse) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if time.Since(g.asked) < answerLife {
		return g.vitals, g.status
	}
	g.status = nil
	g.vitals = await(func(answer func(*core.Vitals)) {
		g.process.Post(func() { answer(new(g.core.Vitals())) })
	})
	// A region's status asks every node. If every node's scrape asked for it, the cost would grow with
	// the square of the region, so only the few that hold the directory do.
	if g.vitals != nil &&
		slices.ContainsFunc(g.vitals.Replicas, func(c replica.ReplicaReport) bool { return c.ID == replica.DirectoryGroup }) {
		g.status = await(func(answer func(*pb.Response)) {
			request := &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}
			g.core.Submit("metrics", []*pb.Request{request}, func(response *pb.Response) { answer(response.CloneVT()) })
		}).GetStatus()
	}
	g.asked = time.Now()
	return g.vitals, g.status
}

// await returns nil if the answer is slow: a node in trouble is the one whose other metrics matter most.
func await[T any](ask func(answer func(*T))) *T {
	answers := make(chan *T, 1)
	ask(func(answer *T) { answers <- answer })
	select {
	case answer := <-answers:
		return answer
	case <-time.After(answerWait):
		return nil
	}
}

type sink chan<- prometheus.Metric

func (s sink) gauge(name, help string, value float64) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), prometheus.GaugeValue, value)
}

func (s sink) counter(name, help string, value float64) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), prometheus.CounterValue, value)
}

// byState gives every state a series, so that none appears and disappears.
func (s sink) byState(name, help string, states []string, value func(state string) float64) {
	description := prometheus.NewDesc(name, help, []string{"state"}, nil)
	for _, state := range states {
		s <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value(state), state)
	}
}

func (s sink) region(status *pb.StatusResponse) {
	s.byState("homeport_region_state", "1 for the region's state.", []string{"serving", "fenced", "rejoining"},
		func(state string) float64 { return truth(status.State == state) })
	s.byState("homeport_region_witness", "1 for the witness's state, as the region sees it.", []string{"up", "down", "none"},
		func(state string) float64 { return truth(status.Witness == state) })
	s.gauge("homeport_region_term", "The term of the last takeover.", float64(status.Term))
	s.gauge("homeport_region_other_deposed", "1 from taking over the other region until reinstating it.",
		truth(status.Deposed == status.Region.Other()))
	s.gauge("homeport_region_tenants", "Tenants that the region holds.", float64(status.Tenants))
	s.gauge("homeport_region_tenants_owned", "Tenants that the region may write.", float64(status.TenantsOwned))
	s.gauge("homeport_region_tenants_in_transit", "Tenants whose move was cut off, and which may have no writer.",
		float64(status.TenantsInTransit))
	s.gauge("homeport_region_stranded_open",
		"Stranded writes that nobody has replayed or discarded; NaN if there are none so far, and more may come.",
		strandedOpen(status))
	s.gauge("homeport_region_creations_open", "Stranded creations of tenants that nobody has replayed or discarded.",
		float64(status.CreationsOpen))
	s.gauge("homeport_region_stranded_complete",
		"0 while the counts of stranded writes and creations are only lower bounds.", truth(status.StrandedComplete))
	s.gauge("homeport_region_losses_open", "Possible losses of acknowledged writes that no operator has cleared.",
		float64(status.LossesOpen))
	s.gauge("homeport_region_shards_silent", "Shards whose leader did not report.", float64(status.ShardsSilent))
	s.gauge("homeport_region_shards_stalled", "Shards whose leader cannot commit writes.", float64(status.ShardsStalled))
	s.gauge("homeport_region_link_up", "1 while the other region is in contact.", truth(status.Link.GetUp()))
	s.gauge("homeport_region_lag_seconds", "How far behind the other region this one is, at most; +Inf if that is unknown.", seconds(status.Link.GetLagSeconds()))
	s.gauge("homeport_region_log_reach_seconds", "How far behind a consumer of the change feed may fall, and miss no write.",
		status.LogReachSeconds)
	s.gauge("homeport_region_catching_up", "1 from the region's return from an outage until its lag is normal.",
		truth(status.CatchingUp))
	s.gauge("homeport_region_catch_up_seconds", "An estimate of the time until lag is normal; +Inf if there is none.",
		seconds(status.Link.GetCatchUpSeconds()))
	s.gauge("homeport_region_backlog_events", "Log entries that the region has yet to send.",
		float64(status.Link.GetBacklogEvents()))
}

// strandedOpen is not a number while a zero would be untrue. That passes no threshold, and leaves a gap in a graph.
func strandedOpen(status *pb.StatusResponse) float64 {
	if status.ItemsOpen() == 0 && !status.StrandedComplete {
		return math.NaN()
	}
	return float64(status.StrandedOpen)
}

// seconds makes an unknown time infinite, which passes every threshold and leaves a gap in a graph.
func seconds(reported float64) float64 {
	if !pb.LagKnown(reported) {
		return math.Inf(1)
	}
	return reported
}

func (s sink) node(v *core.Vitals) {
	behind, halted := 0, 0
	for _, shard := range v.Led {
		if shard.Alarm != "" {
			halted++
		}
	}
	for _, c := range v.Replicas {
		if c.Behind {
			behind++
		}
	}
	s.damage(v)
	s.gauge("homeport_lease_held", "1 while this node may acknowledge writes.", truth(v.HoldsLease))
	s.counter("homeport_lease_lapses", "Times since this node started that its lease ran out and was then renewed.",
		float64(v.LeaseLapses))
	s.gauge("homeport_copies", "Copies on this node, the directory's included.", float64(len(v.Replicas)))
	s.gauge("homeport_copies_behind", "Those that are not current, or do not vote yet.", float64(behind))
	s.gauge("homeport_shards_led", "Shards that this node leads.", float64(len(v.Led)))
	s.gauge("homeport_shards_halted", "Those that stopped on a log entry that broke a tenant's order.", float64(halted))
	s.gauge("homeport_node_slow", "1 while this node would lead worse than its peers.", truth(v.Health.Slow))
	s.gauge("homeport_node_sick", "1 while it is far slower than they are, or cannot be dialled.", truth(v.Health.Sick))
	s.gauge("homeport_store_stalled", "1 while syncs hang or are very slow.", truth(v.Pressure.Stalled))
	s.gauge("homeport_store_strained", "1 while compaction is behind.", truth(v.Pressure.Strained))
	if v.Pressure.DiskTotal > 0 {
		step := max(v.Pressure.DiskTotal>>10, 1) // Anybody may scrape, and must not see what one write took.
		s.gauge("homeport_disk_free_bytes", "Room on the data folder's disk, to a thousandth of its size.",
			float64(v.Pressure.DiskFree/step*step))
		s.gauge("homeport_disk_rejoin_bytes", "The part of that room which is kept for a rejoin, in the same steps.",
			float64(v.Pressure.RejoinBytes/step*step))
		s.gauge("homeport_disk_size_bytes", "Size of the data folder's disk.", float64(v.Pressure.DiskTotal))
	}
}

func (s sink) damage(v *core.Vitals) {
	var damaged, lost, held float64
	for _, c := range v.Replicas {
		damaged, lost, held = damaged+float64(c.Damaged), lost+float64(len(c.Lost)), held+truth(c.Held)
	}
	s.gauge("homeport_values_damaged", "Values that this node cannot read from its disk, and one for each damaged index.", damaged)
	s.gauge("homeport_values_unrepairable", "Those that no replica within reach has supplied.", lost)
	s.counter("homeport_values_repaired", "Damaged values that this node has got rid of since it started.",
		float64(v.Repaired))
	s.gauge("homeport_copies_held", "Copies that apply nothing until their damage is repaired.", held)
}

func truth(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
