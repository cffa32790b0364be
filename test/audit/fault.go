package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// A fault is a line "START END KIND TARGET" of the faults file, in seconds on the recorder's
// CLOCK_MONOTONIC. The target is a node, a region, or "-". These kinds change what is demanded:
//
//	cut         the regions cannot reach each other for all of this time
//	isolate     a cut, in which the target region cannot reach the witness either
//	restart     the target was stopped by START, and nothing of it ran again until END
//	false-word  an operator confirmed a live region down, so P2 is not promised
//	lost-disks  what the target region acknowledged in this time may be gone with its disks
//	waiting     the target region restarted, and has nobody to confirm it
//	waiting-out the target region has begun a history, whose predecessor's grants have yet to run out
//	vouched     the target region was vouched for, truthfully, just before START
//	winning     each region has taken over from the other, and the target's term is the one that must win
//
// A "pause" of a region also keeps the two apart. Any fault of one node must soon be over for the others.
// Any other kind only says that the cluster was disturbed, so that a cut near it need not be harmless.
type fault struct {
	start, end   time.Time
	kind, target string
}

type faults []fault

// slack allows for the time that it takes to make a fault, or to undo one.
const slack = time.Second

func readFaults(path string) (all faults, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for line := range strings.Lines(string(text)) {
		var start, end float64
		var f fault
		if _, err := fmt.Sscan(line, &start, &end, &f.kind, &f.target); err != nil {
			return nil, fmt.Errorf("%s: %q: %w", path, line, err)
		}
		f.start, f.end = time.UnixMilli(int64(start*1000)), time.UnixMilli(int64(end*1000))
		all = append(all, f)
	}
	return all, nil
}

func (f fault) overlaps(start, end time.Time) bool {
	return start.Before(f.end.Add(slack)) && end.After(f.start.Add(-slack))
}

// surrounds says that the call began in the fault, and well before its end.
func (f fault) surrounds(k *call) bool {
	return k.Start.After(f.start.Add(slack/4)) && k.Start.Before(f.end.Add(-2*slack))
}

func (f fault) ofOneMachine() bool {
	return f.target != "-" && f.target != "witness" && !slices.Contains(regions, f.target)
}

// parts says that nothing passes between the regions.
func (f fault) parts() bool {
	return f.kind == "cut" || f.kind == "isolate" || (f.kind == "restart" || f.kind == "pause") && slices.Contains(regions, f.target)
}

// excuse says whether a fault of this kind overlaps the call. An empty target matches any.
func (all faults) excuse(k *call, kind, target string) bool {
	return slices.ContainsFunc(all, func(f fault) bool {
		return f.kind == kind && (target == "" || f.target == target) && f.overlaps(k.Start, k.End)
	})
}

func (all faults) disksLostSince(moment time.Time, region string) bool {
	return slices.ContainsFunc(all, func(f fault) bool { return f.kind == "lost-disks" && f.target == region && f.end.After(moment) })
}

// alone says that nothing else disturbed the cluster during the fault, or shortly before it.
func (all faults) alone(f fault) bool {
	return !slices.ContainsFunc(all, func(g fault) bool { return g != f && g.overlaps(f.start.Add(-5*time.Second), f.end.Add(-slack)) })
}
