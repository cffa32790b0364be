package router

import (
	"slices"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A shard's digest reads all of it, and keeps a processor busy for as long as that takes. A region's digest asks for
// those of sixteen shards at once. With a million tenants that left a small machine no time to renew its lease, so a
// node makes one at a time. They have a worker of their own, since other reads must not wait minutes for it.
// The same goes for a summary of the ledger.

// scanQueue is the digests and the summaries that wait for that worker.
type scanQueue struct {
	waiting quota.Queue[reading]
	running bool
	// summaries is those of waiting that are summaries, and some that have expired.
	summaries []waitingSummary
	// steps counts the keys that scans have read. It was last found to have risen, to stepsSeen, at advanced.
	steps     atomic.Uint64
	stepsSeen uint64
	advanced  machine.Instant
}

// advances reports whether the scan that is being made has lately begun, or read a key. Nothing else shows that a disk
// hangs in a read.
func (q *scanQueue) advances(now machine.Instant) bool {
	if steps := q.steps.Load(); steps != q.stepsSeen {
		q.stepsSeen, q.advanced = steps, now
	}
	return now.Sub(q.advanced) < scanSilence
}

type waitingSummary struct {
	reading
	question string
}

// questionOf returns all of a request that its answer depends on.
func questionOf(request *pb.Request) string {
	return string(codec.Encode(&pb.Request{Scope: request.Scope, Body: request.Body}))
}

// queueScan makes a scan in its quota account's turn.
func (q *readQueue) queueScan(read reading) {
	read.job.readingIn = &q.scans.waiting
	read.job.reading = q.scans.waiting.Push(read.job.account, read)
	if read.request.GetSummarizeStranded() != nil {
		q.scans.summaries = append(q.scans.summaries, waitingSummary{read, questionOf(read.request)})
	}
	if !q.scans.running {
		q.runScan()
	}
}

func (q *readQueue) runScan() {
	waiting := &q.scans.waiting
	q.scans.running = !waiting.Empty()
	if !q.scans.running {
		q.scans.summaries = nil
		return
	}
	q.scans.advanced = q.m.Now()
	read, _ := waiting.Pop(waiting.Next())
	equals, scan := q.scans.takeEquals(read), read.read
	read.read = func() int {
		size := scan()
		for _, equal := range equals {
			*equal.found = *read.found
			equal.found.response = read.found.response.CloneVT()
		}
		return size
	}
	q.runReads([]reading{read}, func() {
		for _, equal := range equals {
			if !equal.job.answered() {
				equal.done()
			}
		}
		q.runScan()
	})
}

// takeEquals takes the other summaries that ask just what one does out of the queue, to be given its answer. Callers
// who give up and ask again would otherwise each wait behind all the earlier attempts. The scan has yet to begin, so it
// follows the quorum read of every one of them.
func (q *scanQueue) takeEquals(first reading) (equals []reading) {
	question := questionOf(first.request)
	q.summaries = slices.DeleteFunc(q.summaries, func(other waitingSummary) bool {
		if other.job == first.job || other.job.answered() {
			return true
		}
		equal := other.shard == first.shard && other.question == question
		if equal {
			q.waiting.Remove(other.job.reading)
			equals = append(equals, other.reading)
		}
		return equal
	})
	return equals
}

// A scan has minutes only to be made. It is refused once so many checks have found that no node is making it.
const (
	scanCheckPeriod = 5 * time.Second
	idleScanChecks  = 3
	// scanSilence is how long a node that was passed a scan may send no report. It sends one at each check.
	scanSilence = 5 * scanCheckPeriod / 2
)

func (j *job) isScan() bool { return j.GetRequest() != nil && j.GetRequest().Scans() }

func (d *dispatcher) watchScan(j *job, checksLeft int) {
	j.timeout = d.deadlines.At(min(j.deadline, d.m.Now().Add(scanCheckPeriod)), func() {
		if j.scanning == nil || !j.scanning() {
			checksLeft--
		}
		switch {
		case j.answered():
		case checksLeft == 0, d.m.Now() >= j.deadline:
			d.expire(j)
		default:
			j.report.tell(0)
			d.watchScan(j, checksLeft)
		}
	})
}

// works reports whether this node's disk and workers are getting on with what they were given.
func (l *localReplicas) works() bool { return !l.host.Health().Hung }

// knowsUp reports whether a directory that has a leader takes a node for up.
func (r *relay) knowsUp(node machine.Peer) bool {
	topology := r.directory.Near()
	if topology == nil || r.directory.HearsNoLeader() {
		return false
	}
	for _, m := range topology.Members {
		if m.Peer == node {
			return !m.Down
		}
	}
	return false
}
