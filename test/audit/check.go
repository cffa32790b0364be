package main

import (
	"fmt"
	"io"
	"maps"
	"slices"
)

// A judge holds a record to every rule, and counts how often each one had something to say.
type judge struct {
	calls   []*call
	faults  faults
	tenants map[string]*tenant
	finals  map[string][]answer
	rules   map[string]*tally
	facts   map[string]int
}

type tally struct {
	cases, broken int
	evidence      [][]any
}

func check(calls []*call, faults faults) *judge {
	j := &judge{calls: calls, faults: faults, tenants: map[string]*tenant{}, finals: map[string][]answer{}, rules: map[string]*tally{}, facts: map[string]int{}}
	for _, k := range calls {
		if k.Final && k.ok() && k.Tenant == "" {
			page := k.answer()
			if k.Kind == "digest" || k.Kind == "status" {
				page.Items = []answer{page}
			}
			for _, item := range page.Items {
				item.Name = k.Subject
				j.finals[k.Region+k.Kind] = append(j.finals[k.Region+k.Kind], item)
			}
		}
		if j.facts["calls"]++; k.ok() {
			j.facts["successful calls: "+k.Kind]++
			if k.Way != "" {
				j.facts["successful calls over gRPC: "+k.Way]++
			}
			if k.Kind == "write" && k.Write.Ops[0].Doc == "" {
				j.facts["successful lone deletes"]++
			}
		}
	}
	j.gather()
	for _, t := range j.tenants {
		j.checkAcknowledged(t)
		j.checkApplied(t)
		j.checkOrder(t)
		j.checkReads(t)
		j.checkPaging(t)
		j.checkLedger(t)
		j.facts["writes in force"] += len(t.trunk) - 1
		j.facts["writes stranded"] += len(t.branches)
	}
	j.checkCuts()
	j.checkLag()
	j.checkMachines()
	j.checkWords()
	j.checkLimits()
	j.checkConvergence()
	j.checkCreations()
	j.facts["faults"], j.facts["takeovers"] = len(faults), len(j.final("east", "takeovers"))
	return j
}

// final returns what a region listed at rest. A log's entries have its name.
func (j *judge) final(region, kind string) []answer { return j.finals[region+kind] }

func (j *judge) demand(rule string, holds bool, evidence ...any) bool {
	if j.rules[rule] == nil {
		j.rules[rule] = new(tally)
	}
	t := j.rules[rule]
	if t.cases++; !holds {
		if t.broken++; t.broken <= 3 {
			t.evidence = append(t.evidence, evidence)
		}
	}
	return holds
}

func (j *judge) report(out io.Writer) error {
	for _, fact := range slices.Sorted(maps.Keys(j.facts)) {
		fmt.Fprintf(out, "%9d  %s\n", j.facts[fact], fact)
	}
	fmt.Fprintln(out, "\n    cases  broken")
	broken := 0
	for _, rule := range slices.Sorted(maps.Keys(j.rules)) {
		t := j.rules[rule]
		fmt.Fprintf(out, "%9d %7d  %s\n", t.cases, t.broken, rule)
		for _, evidence := range t.evidence {
			for _, line := range evidence {
				fmt.Fprintf(out, "\t\t%v\n", line)
			}
			fmt.Fprintln(out)
		}
		broken += t.broken
	}
	if broken > 0 {
		return fmt.Errorf("promises were broken %d times", broken)
	}
	fmt.Fprintln(out, "\nEvery promise was kept.")
	return nil
}
