package workload

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// What an event may do.
const (
	Cut           = "cut"
	Heal          = "heal"
	IsolateRegion = "isolate_region"
	KillRegion    = "kill_region"
	StartRegion   = "start_region"
	PauseRegion   = "pause_region"
	ResumeRegion  = "resume_region"
	KillNode      = "kill_node"
	StartNode     = "start_node"
	PauseNode     = "pause_node"
	ResumeNode    = "resume_node"
	WipeNode      = "wipe_node"
	Failover      = "failover"
	Failback      = "failback"
	MoveTenants   = "move_tenants"
)

// Event is a fault or an operator's order. It lasts until another undoes it.
type Event struct {
	AtS    float64 `json:"at_s"`
	Do     string  `json:"do"`
	Region string  `json:"region,omitempty"`
	Node   *int    `json:"node,omitempty"`
	From   string  `json:"from,omitempty"`
	To     string  `json:"to,omitempty"`
	Count  int     `json:"count,omitempty"`
}

// Schedule returns the events of all phases in order, timed from the start of the run.
func (w *Workload) Schedule() []Event {
	var all []Event
	for i, p := range w.Phases {
		for _, e := range p.Events {
			e.AtS += w.Start(i).Seconds()
			all = append(all, e)
		}
	}
	slices.SortStableFunc(all, func(a, b Event) int { return cmp.Compare(a.AtS, b.AtS) })
	return all
}

// IsOrder reports whether the event is a request to the cluster, and not a fault of a link or a process.
func (e Event) IsOrder() bool { return e.Do == Failover || e.Do == Failback || e.Do == MoveTenants }

// Separates reports whether the event parts the regions from each other.
func (e Event) Separates() bool {
	return slices.Contains([]string{Cut, IsolateRegion, KillRegion, PauseRegion, Failover}, e.Do)
}

// Rejoins reports whether the event lets the regions meet again.
func (e Event) Rejoins() bool { return e.Do == Heal || e.Do == StartRegion || e.Do == ResumeRegion }

// Target names the region or the node that the event acts on, as a local cluster does.
func (e Event) Target() string {
	if e.Node != nil && strings.HasSuffix(e.Do, "_node") {
		return fmt.Sprintf("%s-%d", e.Region, *e.Node)
	}
	return e.Region
}

func (e Event) String() string {
	switch e.Do {
	case Failover:
		return "failover from " + e.From
	case Failback:
		return "failback to " + e.To
	case MoveTenants:
		return fmt.Sprintf("move %d to %s", e.Count, e.To)
	}
	verb, _, _ := strings.Cut(e.Do, "_")
	return strings.TrimSpace(verb + " " + e.Target())
}

func (e Event) check() error {
	region := func(field, name string) error {
		if _, err := pb.ParseRegion(name); err != nil {
			return fmt.Errorf(`%s needs %q: "east" or "west"`, e.Do, field)
		}
		return nil
	}
	switch e.Do {
	case Cut, Heal:
		return nil
	case IsolateRegion, KillRegion, StartRegion, PauseRegion, ResumeRegion:
		return region("region", e.Region)
	case KillNode, StartNode, PauseNode, ResumeNode, WipeNode:
		if e.Node == nil || *e.Node < 0 {
			return fmt.Errorf(`%s needs "node", an index from 0`, e.Do)
		}
		return region("region", e.Region)
	case Failover:
		return region("from", e.From)
	case Failback:
		return region("to", e.To)
	case MoveTenants:
		if e.Count < 1 {
			return errors.New(`move_tenants needs a "count" of at least 1`)
		}
		return region("to", e.To)
	}
	return fmt.Errorf("%q is not an event", e.Do)
}
