package history

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Some faults change what is promised. These say when; journal/details/the-checker.md says what each excuses.

// during returns a fault of the kind that was in force at some time from start to end, or nil.
func (c *checker) during(kind string, start, end time.Duration) *Fault {
	for _, f := range c.faults {
		if f.Kind == kind && f.overlaps(start, end) {
			return f
		}
	}
	return nil
}

const forever = time.Duration(1<<63 - 1)

// disksLostSince reports whether what either region held at that time may have been lost.
func (c *checker) disksLostSince(at time.Duration) bool {
	return c.during(LostDisks, at, forever) != nil
}

// disksLostIn is disksLostSince for one region.
func (c *checker) disksLostIn(region pb.Region, at time.Duration) bool {
	return slices.ContainsFunc(c.faults, func(f *Fault) bool {
		return f.Kind == LostDisks && f.Target == region.Name() && f.overlaps(at, forever)
	})
}

// lossListed reports whether a possible loss is listed for a region's log of the tenant's shard, and names the tenant if that exists.
func (t *tenant) lossListed(region pb.Region) bool { return len(t.lossesListed(region)) > 0 }

func (t *tenant) lossesListed(region pb.Region) []*pb.Loss {
	log := pb.LogName(region, t.shard())
	return slices.DeleteFunc(slices.Clone(t.final[0].losses), func(loss *pb.Loss) bool {
		return loss.Window.GetLog() != log || t.info != nil && !slices.Contains(loss.Tenants, t.name)
	})
}

func (t *tenant) shard() uint32 { return pb.ShardOf(t.name, max(t.final[0].shards, 1)) }

// listedBefore reports whether an answer had listed a loss by that time. The order of the calls stands in for the times of a
// loss window, which come from the nodes' calendars and may be wrong by any amount.
func (c *checker) listedBefore(loss *pb.Loss, at time.Duration) bool {
	same := func(other *pb.Loss) bool { return other.Id == loss.Id }
	return slices.ContainsFunc(c.calls, func(call *Call) bool {
		return call.End < at && slices.ContainsFunc(call.Response.GetListLosses().GetItems(), same)
	})
}

// mayBeFiledAsRequest reports whether a call may be in the ledger with an unknown outcome. A loss of disks can put any there.
// Without one, it takes a call that may have been applied, and a possible loss that names the tenant and was not listed before the call:
//
//  1. a proposes a write, and the region loses power before b or c has it.
//  2. b and c go on, and cannot prove their disks current, so they list a possible loss.
//  3. a returns with the write in its log.
//
// All three see exactly the same if b had the write, it was acknowledged, and b's disk is an old one. So they must file it.
// That is not so if the shard took a later write before it lost power: b and c then know that a's was never committed.
func (t *tenant) mayBeFiledAsRequest(call *Call) bool {
	if !call.OK() && !call.NotApplied() && t.during(PresumedGone, call.Start, forever) != nil {
		return true
	}
	return t.disksLostSince(call.Start) || !call.NotApplied() && slices.ContainsFunc(regions[:], func(region pb.Region) bool {
		return slices.ContainsFunc(t.lossesListed(region), func(loss *pb.Loss) bool {
			return !t.listedBefore(loss, call.Start) && !t.wroteBetween(call, region, loss)
		})
	})
}

// wroteBetween reports whether a region's log has a write from before a loss that was first sent when a call could no longer start.
func (t *tenant) wroteBetween(call *Call, region pb.Region, loss *pb.Loss) bool {
	return slices.ContainsFunc(t.mergedLog(logName{region, t.shard()}), func(e *pb.LogEntry) bool {
		if e.Kind != "write" || e.Stranded || e.Offset > loss.Window.GetAfterOffset() || t.tenants[e.Tenant] == nil {
			return false
		}
		return slices.ContainsFunc(t.tenants[e.Tenant].writes, func(w *write) bool {
			return w.epoch == e.Epoch && w.seq == e.Seq && w.fate == survived && w.sent > call.End+limits.WriteWait
		})
	})
}

// oldDisksOwnUp reports whether disks were rolled back after that time, and the tenant's shard admits a possible loss.
func (t *tenant) oldDisksOwnUp(at time.Duration) bool {
	return t.during(OldDisks, at, forever) != nil && (t.lossListed(pb.East) || t.lossListed(pb.West))
}

// vouchedForOldDisks reports whether a region was told, between two times, that disks which had been rolled back were current.
func (c *checker) vouchedForOldDisks(region pb.Region, start, end time.Duration) bool {
	return slices.ContainsFunc(c.vouches, func(call *Call) bool {
		rolledBack := func(f *Fault) bool {
			return f.Kind == OldDisks && f.Target == region.Name() && f.overlaps(call.Start, call.End)
		}
		vouched := call.Request.GetVouch().GetFor() == "region" && call.Region == region && !call.NotApplied()
		return vouched && start <= call.End && call.Start <= end && slices.ContainsFunc(c.faults, rolledBack)
	})
}

// oldDisksMayRevive reports whether an intent has a key, and all that is known of it was lost when its writer went back to old disks.
// Say a leader that is cut off proposes it, and then passes it to its successor, which acknowledges it. Old disks may bring the
// first proposal back in place of the second. Empty ones cannot. If the second had crossed the link, and that copy was
// given up, it is in the ledger. The first must then have superseded it.
func (c *checker) oldDisksMayRevive(in *intent) bool {
	for _, w := range in.writes {
		rolledBack := func(f *Fault) bool {
			return f.Kind == OldDisks && f.Target == writerOf(w.epoch).Name() && f.overlaps(w.sent, forever)
		}
		superseded := w.item.GetState() == pb.StrandedState_STRANDED_STATE_SUPERSEDED
		gone := w.fate == lost || superseded && c.givenUpSince(writerOf(w.epoch).Other(), w.sent)
		if !gone || !slices.ContainsFunc(c.faults, rolledBack) {
			return false
		}
	}
	return in.key != "" && len(in.writes) > 0
}

// copyGivenUp reports whether what a region held at that time may not have survived: it lost its
// disks, or the other did, and an operator then let those old disks take over.
func (c *checker) copyGivenUp(region pb.Region, at time.Duration) bool {
	lets := func(f *Fault) bool {
		return (f.Kind == FalseWord || f.Kind == GivenUp && f.Target == region.Name()) && f.overlaps(at, forever)
	}
	return c.disksLostIn(region, at) || c.disksLostIn(region.Other(), at) && slices.ContainsFunc(c.faults, lets)
}

// bothCopiesGivenUp reports whether a write that both regions had at that time may not survive. One region's lost disks are not enough,
// even with a false vouch for that region, since it then gives way. It takes a vouch for its disks, or an abandoned log.
func (c *checker) bothCopiesGivenUp(writer pb.Region, at time.Duration) bool {
	gaveUp := func(call *Call) bool { return call.Request.GetVouch().GetFor() == "disks" && call.End >= at }
	return c.copyGivenUp(writer.Other(), at) &&
		(c.disksLostIn(writer, at) && c.disksLostIn(writer.Other(), at) || c.during(AbandonedLog, at, forever) != nil || slices.ContainsFunc(c.vouches, gaveUp))
}

// givenUpSince reports whether an operator later let the other region take over, though that had lost disks.
func (c *checker) givenUpSince(region pb.Region, at time.Duration) bool {
	return c.disksLostIn(region.Other(), at) && c.givenUpAfter(region, at)
}

func (c *checker) givenUpAfter(region pb.Region, at time.Duration) bool {
	return slices.ContainsFunc(c.faults, func(f *Fault) bool {
		return f.Kind == GivenUp && f.Target == region.Name() && f.Start >= at
	})
}

// givenUpWithoutLog reports whether a survivor abandoned its log of a shard after that time, and was given up
// for its rival. Only its records are then left to file.
func (c *checker) givenUpWithoutLog(region pb.Region, shard uint32, at time.Duration) bool {
	return c.abandonedUntil[pb.LogName(region, shard)] > at && c.givenUpAfter(region, at) && c.rivalMayFollow(0)
}

// entriesMayBeLost reports whether a read of a log may show what a region later lost, or gave up.
func (c *checker) entriesMayBeLost(read *Call) bool {
	log := read.Request.GetReadLog()
	givenUp := func(region pb.Region) bool { return c.givenUpWithoutLog(region, log.GetShard(), read.Start) }
	return c.disksLostSince(read.Start) || givenUp(log.GetOrigin()) || givenUp(read.answeredBy())
}

// traceMayBeLost reports whether no log or ledger need have a write of the tenant's that a region held at that time.
func (t *tenant) traceMayBeLost(region pb.Region, at time.Duration) bool {
	return t.copyGivenUp(region, at) || t.givenUpWithoutLog(region, t.shard(), at)
}

// forkChosenAgainst reports whether a write is in the ledger because a region went on from disks that lacked it, and an
// operator kept that side of the fork after a call. That may be the writer's own region, if copies took its place.
func (c *checker) forkChosenAgainst(w *write, after *Call) bool {
	return w.fate == stranded && c.keptOldDisks(after)
}

func (c *checker) keptOldDisks(after *Call) bool {
	return slices.ContainsFunc(c.vouches, func(call *Call) bool {
		chose := call.Request.GetVouch().GetFor() == "fork" && !call.NotApplied()
		return chose && call.End >= after.Start && c.disksLostIn(call.Region, after.Start)
	})
}

// mayHaveDroppedUndo reports whether a write's shard was a survivor that abandoned its log, and then lost to a rival.
func (c *checker) mayHaveDroppedUndo(w *write) bool {
	log := pb.LogName(writerOf(w.epoch), pb.ShardOf(w.tenant, c.final[0].shards))
	return c.abandonedUntil[log] > w.sent && c.rivalMayFollow(w.sent)
}

// filedFromRecords reports whether a write is missing only because its region had trimmed it before it was given up.
// Its records are then all that is left. The re-seed must list the loss, and file each put that nothing had replaced.
func (t *tenant) filedFromRecords(w *write, ack, probe *Call) bool {
	writer := writerOf(w.epoch)
	byReseed := func(loss *pb.Loss) bool { return loss.Cause == "reseed" }
	told := probe != nil && probe.Code() == pb.Code_CODE_LOST && slices.ContainsFunc(t.lossesListed(writer), byReseed)
	sameWriter := slices.DeleteFunc(slices.Clone(t.calls), func(call *Call) bool {
		made := call.Response.GetCommit()
		return made != nil && writerOf(made.Epoch) != writer
	})
	givenUp := t.givenUpSince(writer, ack.Start) || t.givenUpWithoutLog(writer, t.shard(), ack.Start)
	return told && givenUp && t.isFiledUnlessReplaced(ack, sameWriter)
}

// rivalMayFollow reports whether a takeover that was in force at that time may later have lost to a rival.
func (c *checker) rivalMayFollow(at time.Duration) bool {
	return c.during(FalseWord, at, forever) != nil || c.during(Rivals, at, forever) != nil
}

// mayBeUndone reports whether an operator's override or lost disks may have undone something that was safe when a call
// was answered.
func (c *checker) mayBeUndone(call *Call) bool {
	return c.everyCopyMayBeLost(call) || c.rivalMayFollow(call.Start) || c.during(GivenUp, call.Start, forever) != nil
}

// everyCopyMayBeLost reports whether lost disks may have taken something that was safe when a call was answered. One
// region's are enough only if it was a survivor, or if an operator then gave the other's copy up.
func (c *checker) everyCopyMayBeLost(call *Call) bool {
	takesAll := func(region pb.Region) bool {
		return c.disksLostIn(region, call.Start) && c.mayHaveBeenSurvivor(region, call) ||
			c.bothCopiesGivenUp(region, call.Start)
	}
	return c.disksLostSince(call.Start) && (slices.ContainsFunc(regions[:], takesAll) || c.keptOldDisks(call))
}

// EveryCopyMayBeLost returns a test of whether lost disks may have taken what an answer had called safe.
func (h *History) EveryCopyMayBeLost() func(*Call) bool { return newChecker(h).everyCopyMayBeLost }

// MayBeByAGivenUpSurvivor reports whether a survivor may have answered a call, and an operator then gave up its copy.
func (h *History) MayBeByAGivenUpSurvivor(call *Call) bool {
	c := checker{survivorAt: h.SurvivorAt, faults: h.Faults}
	return slices.ContainsFunc(regions[:], func(region pb.Region) bool {
		return c.mayHaveBeenSurvivor(region, call) && c.givenUpAfter(region, call.Start)
	})
}

// MayBeBySurvivor reports whether either region may have been a survivor during a call.
func (h *History) MayBeBySurvivor(call *Call) bool {
	c := checker{survivorAt: h.SurvivorAt}
	return c.mayHaveBeenSurvivor(pb.East, call) || c.mayHaveBeenSurvivor(pb.West, call)
}

// mayHaveBeenSurvivor allows for the time between two looks at the region.
func (c *checker) mayHaveBeenSurvivor(region pb.Region, call *Call) bool {
	meanwhile := func(at time.Duration) bool { return call.Start-time.Second <= at && at <= call.End+time.Second }
	return c.survivorAt == nil || slices.ContainsFunc(c.survivorAt[region], meanwhile)
}

// partlyKnown reports whether the tenant may have had writes that the history does not show.
func (t *tenant) partlyKnown() bool { return len(t.trunk.holes) > 0 || t.disksLostSince(0) }

// takeoverMayFollow reports whether something acknowledged then may have been stranded later.
// The item's own takeover came before it, so that takes a second one, which may
// have undone the first.
func (t *tenant) takeoverMayFollow(item *pb.StrandedWrite, at time.Duration) bool {
	later := func(takeover *pb.Takeover) bool { return takeover.Term > item.Term }
	return t.Takeovers > 1 || slices.ContainsFunc(t.final[0].takeovers, later) || t.disksLostSince(at)
}

// takerLostDisks reports whether the one region that can strand a write lost its disks between the write and a time.
func (t *tenant) takerLostDisks(w *write, by time.Duration) bool {
	return slices.ContainsFunc(t.faults, func(f *Fault) bool {
		return f.Kind == LostDisks && f.Target == writerOf(w.epoch).Other().Name() && f.overlaps(w.sent, by)
	})
}

// revivedThenLost reports whether a write's region was at that time the last to have taken over from its rival,
// which put the write in force again, and later lost its disks, or gave way to another rival or to an abandoned log.
func (t *tenant) revivedThenLost(w *write, at time.Duration) bool {
	writer := writerOf(w.epoch)
	var last *Fault
	for _, f := range t.faults {
		if f.Kind == Rivals && w.sent <= f.Start && f.Start <= at && (last == nil || f.Start >= last.Start) {
			last = f
		}
	}
	lostLater := func(f *Fault) bool {
		return (f.Kind == LostDisks || f.Kind == Rivals) && f.Target == writer.Name() && f.Start >= at
	}
	return last != nil && last.Target == writer.Other().Name() && (slices.ContainsFunc(t.faults, lostLater) || t.yetToGiveWay(last, at))
}

// yetToGiveWay reports whether the region that a rival took over from may have abandoned its log, and had not written since.
func (t *tenant) yetToGiveWay(rivals *Fault, at time.Duration) bool {
	abandoned := func(f *Fault) bool {
		return f.Kind == AbandonedLog && f.Target == rivals.Target && f.Start >= rivals.Start && f.Start <= at
	}
	wroteSince := func(w *write) bool {
		return writerOf(w.epoch).Name() == rivals.Target && w.sent > rivals.Start && w.firstAck() != nil && w.firstAck().End < at
	}
	return slices.ContainsFunc(t.faults, abandoned) && !slices.ContainsFunc(t.writes, wroteSince)
}

// doubtful reports whether the writes before a branch may not be the ones that the trunk has,
// because some of them were lost with their disks.
func (t *tenant) doubtful(l *line) bool {
	if l == t.trunk {
		return false
	}
	first := l.writes[0]
	return t.traceMayBeLost(writerOf(first.epoch), first.sent)
}
