package reads

import (
	"bytes"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A tenant's writes must follow all the records of its reset. If the logs waited for those, they could be trimmed
// meanwhile, and the reset would begin again without end. So the walk puts such writes off: they stay in memory with
// the tenant's moment, and the logs go on. Like the moment, that is a favour. If it is gone the tenant begins again,
// and if it has no room the logs wait.

// putOffBytes is what a write takes beside its entry.
const putOffBytes = 128

type putOffWrite struct {
	at    ownership.Position
	entry []byte
}

// putOff reports whether the walk's moment now has the tenant's next write.
func (f *feeding) putOff(seq uint64, write putOffWrite) bool {
	w := f.place.Walk
	if seq != w.Seq+uint64(w.PutOff)+1 || !f.shard.Moments.putOff(f.walksMoment(), seq, write) {
		return false
	}
	w.PutOff++
	return true
}

func (f *feeding) walksMoment() momentName {
	w := f.place.Walk
	return f.momentName(w.Tenant, pb.ParseMoment(w.Moment).Token)
}

// givePutOff gives what it can of those writes, and reports whether the tenant is done.
func (f *feeding) givePutOff() bool {
	w := f.place.Walk
	if w.PutOff > 0 && f.snapshot(pastEveryKey) == nil { // That checks whose the moment is.
		return false
	}
	for w.PutOff > 0 && !f.isSkipped(w.Tenant) {
		write, held := f.shard.Moments.putOffAt(f.walksMoment(), w.Seq+1)
		if !held {
			forgetSnapshot(w)
			return f.stop(pb.FeedStop_FEED_STOP_MORE)
		}
		e := &shardpb.Entry{}
		f.Check(e.UnmarshalVTUnsafe(write.entry))
		if !f.giveWrite(write.at, f.changeOf(e)) {
			return false
		}
		w.Seq++
		w.PutOff--
	}
	return true
}

// putOff keeps a copy of a write that follows a moment. Consumers that share the moment share its writes.
func (ms *Moments) putOff(name momentName, seq uint64, write putOffWrite) bool {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	h := ms.read(name)
	if h == nil {
		return false
	}
	index := seq - h.row.Seq - 1
	if index < uint64(len(h.putOff)) {
		return h.putOff[index].at == write.at
	}
	size := putOffBytes + len(write.entry)
	// Half of the moments' share stays free for other moments.
	if index > uint64(len(h.putOff)) || ms.bytesOf(h.scoped)+size > ms.memoryBytes/4 {
		return false
	}
	h.putOff = append(h.putOff, putOffWrite{write.at, bytes.Clone(write.entry)})
	h.bytes += size
	return true
}

func (ms *Moments) putOffAt(name momentName, seq uint64) (_ putOffWrite, held bool) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	h := ms.read(name)
	if h == nil || seq-h.row.Seq-1 >= uint64(len(h.putOff)) {
		return putOffWrite{}, false
	}
	return h.putOff[seq-h.row.Seq-1], true
}
