package replica

import (
	"encoding/binary"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/wal"
)

// spoilAWriteOfB has only a and b log some values, cuts the power, and damages b's last write of an entry. It is the last write of b's log
// unless more follow. It returns once b and c are back.
func spoilAWriteOfB(t *testing.T, more bool) (c *cluster, a, b, third *node) {
	c, a, b, third = armed(t, 2*time.Second)
	c.Run(time.Second)
	c.isolate(third)
	store, log := b.host.logs, b.lists[0].group.log
	logAValue := func() wal.Location {
		next := log.last().index + 1
		c.burst(0, 1)
		c.await("b to log the value", time.Second, func() bool {
			return log.last().index >= next && store.Readable(log.slot(next).At)
		})
		return log.slot(next).At
	}
	at := logAValue()
	for store.LastSegment() != at.Segment { // That write, or the one that follows it, filled its segment.
		at = logAValue()
	}
	if more {
		store.SegmentBytes = 1 << 20
		c.write(2)
	}
	if store.Written().Segment != at.Segment {
		t.Fatal("the write was to lie in the last segment, since no other can be torn")
	}
	c.kill(c.nodes...)
	c.heal()
	if !more {
		dropLaterWrites(b.file(t, store.Path(at.Segment))[at.Offset:])
	}
	b.file(t, store.Path(at.Segment))[at.Offset+at.Size-1] ^= 1
	c.start(b, third)
	if b.host.logs.AtOpen.LastGap == 0 {
		t.Fatal("b was to find a gap")
	}
	return c, a, b, third
}

// dropLaterWrites leaves a segment, from one of its records on, as it was when that record's write had ended.
func dropLaterWrites(data []byte) {
	const recordPadding = 8
	for {
		end := wal.RecordHeader + binary.LittleEndian.Uint32(data[8:])
		d := codec.Decoder{Rest: data[wal.RecordHeader:end]}
		kind, _, began := d.Number(), d.Number(), d.Number()
		if data = data[end:]; kind == recordPadding && began != 0 {
			clear(data)
			return
		}
	}
}

func TestAStandingWordCoversATornWriteThroughFurtherRestarts(t *testing.T) {
	c, _, b, third := spoilAWriteOfB(t, false)
	c.mayForget = true
	c.Run(time.Second)
	c.kill(b, third)
	c.start(b, third)
	c.await("b and c to go on", 10*time.Second, func() bool { return c.leader(0) != nil })
}

func TestAStandingWordDoesNotCoverAWriteThatAnotherFollowed(t *testing.T) {
	c, a, b, third := spoilAWriteOfB(t, true)
	c.wantWaiting(b, third)
	c.start(a)
	c.write(1)
	c.settle()
}

// The watermark is armed again once b has caught up, which is before the segment with the torn write is retired.
func TestAStandingWordCoversATornWriteThroughARestartOfTheProcess(t *testing.T) {
	c, a, b, _ := spoilAWriteOfB(t, false)
	c.start(a)
	if !c.RunUntil(10*time.Second, b.host.watermark.armed) {
		t.Fatal("b did not catch up")
	}
	c.kill(a)
	c.killProcess(b)
	if c.start(b); b.host.logs.AtOpen.LastGap == 0 {
		t.Fatal("b was to find the gap again")
	}
	c.await("b and c to go on", 10*time.Second, func() bool { return c.leader(0) != nil && b.lists[0].group.status.Ready })
}

// The same bad bytes, but the watermark shows that the write was synced.
func TestAStandingWordDoesNotCoverALastWriteThatTheWatermarkShowsSynced(t *testing.T) {
	c, a, b, third := armed(t, 2*time.Second)
	c.Run(time.Second)
	c.isolate(third)
	store, log := b.host.logs, b.lists[0].group.log
	last := log.last().index
	store.SegmentBytes = 1 << 20       // Only the last segment can be torn, so the write must not fill it.
	b.syncTime = 20 * time.Millisecond // so that it dies before the write that follows, and its log reaches the watermark
	c.burst(0, 1)
	c.await("b to log the value", time.Second, func() bool { return log.last().index > last && store.Readable(log.slot(last+1).At) })
	at := log.slot(last + 1).At
	c.kill(a, third)
	c.killProcess(b)
	c.heal()
	dropLaterWrites(b.file(t, store.Path(at.Segment))[at.Offset:])
	b.file(t, store.Path(at.Segment))[at.Offset+at.Size-1] ^= 1
	if c.start(b, third); len(b.host.logs.AtOpen.Tears) == 0 {
		t.Fatal("the damage was to look like a tear")
	}
	c.wantWaiting(b, third)
}

// The value is acknowledged, and the power goes before b has anything else to write. The damage must not pass for a tear.
func TestAStandingWordDoesNotCoverTheLastWriteThatWasAcknowledged(t *testing.T) {
	c, a, b, third := armed(t, 2*time.Second)
	c.Run(time.Second)
	c.isolate(third)
	store, log := b.host.logs, b.lists[0].group.log
	last := log.last().index
	c.burst(0, 1)
	c.await("the value to be committed", time.Second, func() bool { return a.lists[0].group.log.head.Commit > last })
	at := log.slot(last + 1).At
	c.kill(c.nodes...)
	c.heal()
	b.file(t, store.Path(at.Segment))[at.Offset+at.Size-1] ^= 1
	c.start(b, third)
	c.wantWaiting(b, third)
	c.start(a)
	c.write(1)
	c.settle()
}

// The log that is kept for the missing a must not keep the torn segment, with which b could never prove its disk current.
func TestATornSegmentIsRetiredThoughAVoterIsMissing(t *testing.T) {
	c, _, b, third := spoilAWriteOfB(t, false)
	c.mayForget = true
	c.await("b and c to go on", 10*time.Second, func() bool { return c.leader(0) != nil })
	c.Run(5 * time.Second)
	c.vouchAfter = 0
	c.killProcess(b, third)
	c.start(b, third)
	c.await("b and c to go on with no word", 10*time.Second, func() bool { return c.leader(0) != nil })
}

func TestAStandingWordCoversAReplicaThatHasCaughtUpSinceATornWrite(t *testing.T) {
	c, a, b, _ := spoilAWriteOfB(t, false)
	b.lists[0].group.log.noteForgotten()
	c.start(a)
	if !c.RunUntil(10*time.Second, b.host.watermark.armed) {
		t.Fatal("b did not catch up")
	}
	c.kill(a, b)
	if c.start(b); b.host.logs.AtOpen.LastGap == 0 {
		t.Fatal("b was to find the gap again")
	}
	c.await("b and c to go on", 10*time.Second, func() bool { return c.leader(0) != nil && b.lists[0].group.status.Ready })
}

// No voter is missing, so only the want of proof says that entries may be lost.
func TestAStandingWordIsNoProofThoughAllReturn(t *testing.T) {
	c, _, _, _ := armed(t, 2*time.Second)
	c.kill(c.nodes...)
	c.start(c.nodes...)
	c.write(1)
	c.wantLossy(1)
}
