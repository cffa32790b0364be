// Package generation has the arithmetic of numbers that must rise though every disk that knew them may be lost.
//
// The generation is the count of epoch bumps. Each is worth one Step in every tenant's epoch, which is more than
// takeovers and moves can add (shard/apply/handover_raise.go). So whoever has a generation that nobody has used needs to know nothing
// else of the past. There are two ways to get one:
//
//   - While some directory remembers the generation, an automatic raise adds one.
//   - When none may, an operator's word or order says what the date is. That is a recovery.
//
// The second passes the first because no generation is used before the calendar has reached it (lease/pace.go).
// No one node's calendar stands in for the date, since just after a power loss is when those are wrong. The standing
// word needs three sites' that agree (lease/calendars.go).
package generation

import (
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// Step is what a generation adds to an epoch. It is even, so the owner stays the same.
	Step = 50_000_000
	// Period is how long the calendar takes to reach the next generation.
	Period = 5 * time.Second
)

// Release 0.1.0 added 10^13 for each epoch bump, and every cluster still begins on that wide scale. Its counts are
// told by their size, and keep their worth. So nothing that is stored has to change, a replica that applies an old
// entry late computes what the others did, and a disk of that release may come back at any time.
const (
	wideStep = 10_000_000_000_000
	// firstNarrow is the generation that is worth one wide step.
	firstNarrow = wideStep / Step
)

// Wide reports whether a generation is on the wide scale, which a cluster leaves with its next raise.
func Wide(generation uint64) bool { return generation < firstNarrow }

// Epochs returns what a generation and all before it add to an epoch.
func Epochs(generation uint64) uint64 {
	if Wide(generation) {
		return generation * wideStep
	}
	return generation * Step
}

// Next returns the lowest generation that passes every epoch of this one.
func Next(generation uint64) uint64 {
	if Wide(generation) {
		return (generation + 1) * firstNarrow
	}
	return generation + 1
}

// Dates lie in the years 2025 to 2049. The last is worth 7.9 x 10^15, which is below 2^53.
const (
	firstUnixMs = 1_735_689_600_000
	lastUnixMs  = 2_524_608_000_000 - 1
)

// CheckDate refuses a date that cannot be true. Zero stands for no date, which is allowed.
func CheckDate(unixMs int64) *pb.Error {
	if unixMs == 0 || firstUnixMs <= unixMs && unixMs <= lastUnixMs {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_INVALID, "unix_ms must be the present time in milliseconds, "+
		"in the years 2025 to 2049, but it says %s; set the clock of the machine that sent it", FormatDate(unixMs))
}

// FormatDate puts a date in words.
func FormatDate(unixMs int64) string { return time.UnixMilli(unixMs).UTC().Format(time.DateTime + "Z") }

// OfDate returns the highest generation that can have been used by a date, or zero if there is no date to go by.
func OfDate(unixMs int64) uint64 {
	if unixMs == 0 || CheckDate(unixMs) != nil {
		return 0
	}
	return firstNarrow + uint64((unixMs-firstUnixMs)/Period.Milliseconds())
}

// OfRecovery returns the generation of a recovery on that date, given the highest that anybody remembers.
func OfRecovery(highest uint64, unixMs int64) uint64 { return max(Next(highest), Next(OfDate(unixMs))) }
