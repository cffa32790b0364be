package main

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"tidewell.dev/homeport/internal/machine"
)

// writeClass is the writes that took about equally long at their leaders.
type writeClass struct {
	writes  float64
	seconds [machine.Stages]float64
}

// describeStages gives the mean of each stage, for the typical writes and for the slowest.
func describeStages(nodes []nodeUsage) string {
	classes := writeClasses(nodes)
	if len(classes) == 0 {
		return ""
	}
	return "\n  ms at the leader, middle fifth:" + between(classes, 0.4, 0.6).String() +
		"\n  ms at the leader, slowest 1%:" + between(classes, 0.99, 1).String()
}

// writeClasses returns those of all nodes together, the quickest first. Earlier releases have none.
func writeClasses(nodes []nodeUsage) (classes []writeClass) {
	byBound := map[float64]writeClass{}
	for _, u := range nodes {
		for metric := range u.after {
			within, found := strings.CutPrefix(metric, "homeport_timed_writes_total{within=")
			bound, err := strconv.ParseFloat(strings.Trim(within, `"}`), 64)
			if !found || err != nil || u.rise(metric) == 0 {
				continue
			}
			class := byBound[bound]
			class.writes += u.rise(metric)
			for stage := range machine.Stages {
				class.seconds[stage] += u.rise(fmt.Sprintf("homeport_timed_write_seconds_total{stage=%q,within=%s", stage, within))
			}
			byBound[bound] = class
		}
	}
	for _, bound := range slices.Sorted(maps.Keys(byBound)) {
		classes = append(classes, byBound[bound])
	}
	return classes
}

// between returns the writes between two quantiles. A class that lies partly there counts for that part.
func between(classes []writeClass, from, to float64) (sum writeClass) {
	var all, before float64
	for _, class := range classes {
		all += class.writes
	}
	for _, class := range classes {
		taken := max(0, min(before+class.writes, to*all)-max(before, from*all))
		before += class.writes
		sum.writes += taken
		for stage, seconds := range class.seconds {
			sum.seconds[stage] += seconds * taken / class.writes
		}
	}
	return sum
}

func (c writeClass) String() (text string) {
	var total float64
	for stage := range machine.StageSync {
		total += c.seconds[stage]
		text += fmt.Sprintf(" %v %.2f", stage, 1000*c.seconds[stage]/c.writes)
		if stage == machine.StageReplication {
			text += fmt.Sprintf(" (own sync %.2f)", 1000*c.seconds[machine.StageSync]/c.writes)
		}
	}
	return text + fmt.Sprintf(" = %.2f", 1000*total/c.writes)
}
