package history

import (
	"cmp"
	"maps"
	"slices"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// checker holds what is known of the whole cluster. A tenant holds the rest.
type checker struct {
	// definitions are those of the indexes, by name, once one is needed.
	definitions map[string]*pb.IndexDefinition

	*Report
	calls   []*Call  // by start
	vouches []*Call  // those of the calls that give a word
	faults  []*Fault // by start
	final   [2]*finalState
	tenants map[string]*tenant
	tokens  map[string]*write // of acknowledged and stranded writes
	// operations is by start.
	operations []*operation
	// marksFrom is when the upgrade had surely been finished.
	marksFrom time.Duration
	// lossReported says that some takeover has a loss window.
	lossReported bool
	// safeSince is when creations and changes of quota became safe.
	safeSince time.Duration
	// abandonedUntil is as in the History.
	abandonedUntil map[string]time.Duration
	// survivorAt is as in the History.
	survivorAt map[pb.Region][]time.Duration
	// reused has the names that deletions.go judges, and lives their tenants, by creation.
	reused map[string]bool
	lives  map[uint64]*life
}

func newChecker(h *History) *checker {
	c := &checker{
		Report:  &Report{Broken: map[Rule]int{}, Calls: len(h.Calls), Faults: len(h.Faults)},
		calls:   slices.Clone(h.Calls),
		faults:  slices.Clone(h.Faults),
		tenants: map[string]*tenant{},
		tokens:  map[string]*write{},
	}
	slices.SortStableFunc(c.calls, func(a, b *Call) int { return cmp.Compare(a.Start, b.Start) })
	slices.SortStableFunc(c.faults, func(a, b *Fault) int { return cmp.Compare(a.Start, b.Start) })
	c.vouches = slices.DeleteFunc(slices.Clone(c.calls), func(call *Call) bool { return call.Request.GetVouch() == nil })
	c.abandonedUntil = h.AbandonedUntil
	c.survivorAt = h.SurvivorAt
	return c
}

// Check judges a history that ends with the observations of Observe. It does not change it.
func Check(h *History) *Report {
	c := newChecker(h)
	if !c.gatherFinalStates() {
		return c.Report
	}
	c.safeSince = c.findSafeSince()
	c.gatherLives()
	c.checkDeletions()
	c.checkConvergence()
	c.checkLogs()
	c.checkTakeovers()
	c.checkCuts()
	c.gatherOperations()
	c.marksFrom = c.whenMarked()

	c.sortByTenant()
	for _, x := range h.Expiries {
		t := c.tenant(x.Tenant)
		t.expiries = append(t.expiries, x)
	}
	// Tenants that the cluster had before the recording are compared between the regions, no more.
	maps.DeleteFunc(c.tenants, func(_ string, t *tenant) bool { return len(t.calls) == 0 || t.calls[0].Final })
	maps.DeleteFunc(c.tenants, func(name string, _ *tenant) bool { return c.reused[name] })
	names := slices.Sorted(maps.Keys(c.tenants))
	for _, name := range names {
		c.tenants[name].buildOrder()
	}
	for _, name := range names {
		t := c.tenants[name]
		t.checkWrites()
		t.checkLedger()
		t.checkExpiries()
		t.checkResolves()
		t.checkStock()
		t.checkCreation()
		t.checkCreationIsSafe()
		t.checkQuota()
		t.checkFencing()
		t.checkReads()
		t.checkLinearizable()
		t.checkOperations()
	}
	c.checkFailures()
	c.checkFeed()
	c.Tenants = len(names)
	slices.SortStableFunc(c.Violations, func(a, b Violation) int { return cmp.Compare(a.Rule, b.Rule) })
	return c.Report
}

// sortByTenant hands each tenant its calls and its part of the final state.
func (c *checker) sortByTenant() {
	final := c.final[0]
	for _, info := range final.tenants {
		c.tenant(info.Name).info = info
	}
	tenantOfItem := map[string]*tenant{}
	for _, item := range final.ledger {
		t := c.tenant(item.Tenant)
		switch {
		case item.IsCreation():
			t.creations = append(t.creations, item)
		case item.OutcomeUnknown:
			t.requests = append(t.requests, item)
		default:
			t.ledger = append(t.ledger, item)
		}
		tenantOfItem[item.Id] = t
	}
	for _, name := range c.logNames() {
		for _, entry := range c.mergedLog(name) {
			if entry.Kind == "write" {
				t := c.tenant(entry.Tenant)
				t.logged = append(t.logged, entry)
			}
			if entry.Kind == "move" && !entry.Stranded {
				for _, left := range entry.Tenants {
					t := c.tenant(left.Name)
					t.handovers = append(t.handovers, handover{name.origin, left})
				}
			}
		}
	}
	for _, call := range c.calls {
		if name := call.Tenant(); name != "" {
			t := c.tenant(name)
			t.calls = append(t.calls, call)
		} else if quota := call.Request.GetSetQuota(); quota != nil {
			t := c.tenant(quota.Tenant)
			t.quotaCalls = append(t.quotaCalls, call)
		} else if call.replaysInBulk() {
			c.noteBulkReplay(call, tenantOfItem)
		} else if resolve := call.Request.GetResolve(); resolve != nil {
			if t := tenantOfItem[resolve.Id]; t != nil {
				t.resolves[resolve.Id] = append(t.resolves[resolve.Id], call)
			} else if call.OK() && !c.disksLostSince(call.Start) && !c.reused[call.Response.GetResolved().GetTenant()] {
				c.violate(ruleLedger, "an item that was resolved has left the ledger", call)
			}
		}
	}
}

func (c *checker) tenant(name string) *tenant {
	if c.tenants[name] == nil {
		c.tenants[name] = &tenant{checker: c, name: name, resolves: map[string][]*Call{}}
	}
	return c.tenants[name]
}
