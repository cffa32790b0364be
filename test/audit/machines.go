package main

import "time"

// handover is how long one machine's fault may be felt at the others. The documents say about four seconds.
const handover = 6 * time.Second

// checkMachines demands that the rest of the cluster goes on without one machine, or without its link.
func (j *judge) checkMachines() {
	for _, f := range j.faults {
		if !f.ofOneMachine() || !j.faults.alone(f) {
			continue
		}
		for _, k := range j.calls {
			if k.asksForData() && k.Node != f.target && f.surrounds(k) && k.Start.Sub(f.start) > handover {
				j.demand("P6 one machine's fault is over in seconds for the others", k.served(), k)
			}
		}
	}
}
