package results

import (
	"math"
	"slices"

	"tidewell.dev/homeport/internal/bench/workload"
)

// Drain is the catching up after the link was down.
type Drain struct {
	HealedAtS float64 `json:"healed_at_s"`
	// Backlog is what both regions had to send.
	Backlog uint64 `json:"backlog_events"`
	// Seconds is until the lag of both was normal, or -1 if it never was.
	Seconds float64 `json:"seconds"`
	// UnloadedSeconds is how many of those came after the last phase, with no traffic in the way.
	UnloadedSeconds float64 `json:"unloaded_seconds,omitempty"`

	EventsPerS float64     `json:"events_per_s"`
	WriteMs    Percentiles `json:"write_ms"`
	ReadMs     Percentiles `json:"read_ms"`
}

// Takeover is a region's death and return. A time of -1 is of something that never happened.
type Takeover struct {
	From    string  `json:"from"`
	DiedAtS float64 `json:"died_at_s"`
	// WritableAfterS is from the death until the survivor owned every tenant.
	WritableAfterS float64 `json:"writable_after_s"`
	ReturnedAtS    float64 `json:"returned_at_s"`
	// LedgerAfterS is from the return until the region was reinstated, which needs both ledgers whole.
	LedgerAfterS float64 `json:"ledger_complete_after_s"`
	// CaughtUpAfterS is from the return until it was reinstated and the lag of both regions was normal.
	CaughtUpAfterS float64 `json:"lag_normal_after_s"`
	// UnloadedSeconds is how much of the time to complete the ledger came after the last phase.
	UnloadedSeconds float64 `json:"unloaded_seconds,omitempty"`
}

// Order is a move, a failback or a failover. Its pause is from the old owner's last acknowledgement to the new one's
// first, for up to 100 tenants.
type Order struct {
	Do      string      `json:"do"`
	AtS     float64     `json:"at_s"`
	Seconds float64     `json:"seconds"`
	Tenants uint64      `json:"tenants"`
	PauseMs Percentiles `json:"pause_ms,omitzero"`
	Error   string      `json:"error,omitempty"`
}

const never = -1

// drains finds each time that both regions' links came back up with no region deposed.
func (r *Raw) drains() []Drain {
	var drains []Drain
	for from := math.Inf(-1); ; {
		down, found := r.first(from, func(a, b Status) bool {
			return a.State != "" && b.State != "" && !a.LinkUp && !b.LinkUp
		})
		up, healed := r.first(down, func(a, b Status) bool { return a.LinkUp && b.LinkUp })
		if !found || !healed {
			return drains
		}
		caughtUp, ended := r.first(up, neitherBehind)
		if !slices.ContainsFunc(r.statusesBetween(down, up), func(s Status) bool { return s.Deposed != "" }) {
			drains = append(drains, r.drain(down, up, caughtUp, ended))
		}
		from = caughtUp
	}
}

func neitherBehind(a, b Status) bool { return !a.behind() && !b.behind() }

func (r *Raw) drain(down, up, caughtUp float64, ended bool) Drain {
	d := Drain{HealedAtS: r.lastEvent(down, up, workload.Event.Rejoins, up), Seconds: never}
	backlogs := map[string]uint64{}
	for _, s := range r.statusesBetween(down, math.Nextafter(up, math.Inf(1))) {
		backlogs[s.Region] = max(backlogs[s.Region], s.Backlog)
	}
	for _, backlog := range backlogs {
		d.Backlog += backlog
	}
	if ended {
		d.Seconds, d.UnloadedSeconds = caughtUp-d.HealedAtS, r.unloaded(d.HealedAtS, caughtUp)
		d.EventsPerS = ratio(float64(d.Backlog), d.Seconds)
	}
	seconds := r.secondsBetween(math.Floor(d.HealedAtS), caughtUp)
	d.WriteMs, d.ReadMs = percentiles(seconds, Write), percentiles(seconds, Read)
	return d
}

// takeovers finds each time that a region was deposed.
func (r *Raw) takeovers() []Takeover {
	var takeovers []Takeover
	for from := math.Inf(-1); ; {
		later := r.statusesBetween(from, math.Inf(1))
		i := slices.IndexFunc(later, func(s Status) bool { return s.Deposed != "" && s.Deposed != s.Region })
		if i < 0 {
			return takeovers
		}
		decided := later[i]
		t := Takeover{
			From: decided.Deposed, DiedAtS: r.death(later[:i], decided), WritableAfterS: never, ReturnedAtS: never,
			LedgerAfterS: never, CaughtUpAfterS: never,
		}
		reinstated, ended := r.first(decided.At, func(a, b Status) bool {
			return a.State == "serving" && b.State == "serving" && a.Deposed == "" && b.Deposed == ""
		})
		if alone, ok := r.first(decided.At, func(a, b Status) bool { return a.Alone || b.Alone }); ok && alone <= reinstated {
			t.WritableAfterS = alone - t.DiedAtS
		}
		if met, ok := r.first(decided.At, func(a, b Status) bool { return a.LinkUp || b.LinkUp }); ok {
			t.ReturnedAtS = r.lastEvent(t.DiedAtS, met, workload.Event.Rejoins, met)
		}
		if ended {
			t.LedgerAfterS, t.UnloadedSeconds = reinstated-t.ReturnedAtS, r.unloaded(t.ReturnedAtS, reinstated)
		}
		if caughtUp, ok := r.first(reinstated, neitherBehind); ok {
			t.CaughtUpAfterS = caughtUp - t.ReturnedAtS
		}
		takeovers, from = append(takeovers, t), reinstated
	}
}

// dyingSeconds is how long a region's death may take. Its nodes do not stop at the same instant, so
// the last of them may still answer, and say that the region is fenced.
const dyingSeconds = 2

// death returns the time of the event that led to a takeover. If that was someone else's doing, it
// returns when the survivor last had news of the other region; or, if that region served on through a
// cut or its drain and then fell silent, when it last served.
func (r *Raw) death(before []Status, decided Status) float64 {
	heard := decided.At
	var served, answered, latest Status // of the deposed region
	for _, s := range before {
		if s.Region == decided.Region && s.LinkUp && !s.LagUnknown {
			heard = s.At - s.LagSeconds
		}
		if s.Region != decided.Deposed {
			continue
		}
		latest = s
		if s.State != "" {
			answered = s
		}
		if s.State == "serving" {
			served = s
		}
	}
	died := heard
	fellSilent := latest.State == "" && answered.At-served.At <= dyingSeconds
	if fellSilent && (!served.LinkUp || served.At-heard > dyingSeconds) {
		died = max(heard, served.At)
	}
	return r.lastEvent(min(heard, decided.At)-noticeSeconds, decided.At, func(e workload.Event) bool {
		return e.Separates() && (e.Region == decided.Deposed || e.From == decided.Deposed)
	}, died)
}

// unloaded returns how much of a span came after the last phase.
func (r *Raw) unloaded(from, to float64) float64 {
	return max(0, to-max(from, r.Workload.Length().Seconds()))
}

// first returns the first time, from the given one on, that the regions' latest statuses passed a
// test. If they never did, it returns infinity.
func (r *Raw) first(from float64, test func(a, b Status) bool) (at float64, found bool) {
	latest := map[string]Status{}
	for _, s := range r.Statuses {
		latest[s.Region] = s
		if s.At >= from && len(latest) == 2 && test(latest["east"], latest["west"]) {
			return s.At, true
		}
	}
	return math.Inf(1), false
}

// lastEvent returns the time of the last event of a kind in a span, or else the fallback.
func (r *Raw) lastEvent(from, to float64, kind func(workload.Event) bool, fallback float64) float64 {
	for _, e := range slices.Backward(r.Events) {
		if from <= e.AtS && e.AtS <= to && kind(e.Event) {
			return e.AtS
		}
	}
	return fallback
}

func (r *Raw) orders() []Order {
	var orders []Order
	for _, e := range r.Events {
		if e.IsOrder() {
			pauses := NewHistogram()
			pauses.Add(e.Pauses)
			orders = append(orders, Order{
				Do: e.String(), AtS: e.AtS, Seconds: e.DoneAtS - e.AtS, Tenants: e.Tenants,
				PauseMs: pauses.percentiles(), Error: e.Error,
			})
		}
	}
	return orders
}
