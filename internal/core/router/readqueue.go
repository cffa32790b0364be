package router

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/quota"
	"tidewell.dev/homeport/internal/core/shard"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// readsPerWorker is how many reads go off the loop together. Handing work over costs more than a read
	// from memory does, but reads from a disk should overlap.
	readsPerWorker = 32
	// workerBytes is what a worker may hold: a run of small answers, the largest page, and both of them encoded.
	workerBytes = 16 << 20
	// A bulkyAnswer ends its worker's run, and its payer is charged bulkyByteTime for each byte. That lets a
	// payer have some 70 MB a second, so that it cannot fill the queue to another node.
	bulkyAnswer   = 64 << 10
	bulkyByteTime = 3 * time.Nanosecond
	// longestCharge keeps a payer from paying for a stalled disk.
	longestCharge = 25 * time.Millisecond
)

// readQueue is the reads that the loop has asked for: those of other nodes, and those that have waited for a token.
// Few are made at a time. When a cut heals, 4,096 lists that wait for one token are all due, at 4 MiB each.
type readQueue struct {
	waiting quota.Queue[reading]
	idle    int  // how many more workers may run
	due     bool // startReads will run soon
	spent   quota.Time
}

// reading is one look at a local replica for a job.
type reading struct {
	job      *job
	payer    quota.Payer
	shard    *shard.Shard
	request  *pb.Request
	response *pb.Response
	answer   shard.Answer
	size     int
}

// queueRead reads for a job off the loop, in its payer's turn.
func (r *Router) queueRead(j *job, s *shard.Shard) {
	q, read := &r.reads, reading{job: j, payer: quota.PayerFor(j.Actor, j.GetRequest()), shard: s}
	if read.request = j.GetRequest(); read.request.GetDigest() != nil {
		r.runReads([]reading{read}, func() {}) // Only an admin may ask for it, and it would keep a worker for minutes.
		return
	}
	q.waiting.Push(read.payer, read)
	if !q.due {
		q.due = true
		r.m.Soon(r.startReads)
	}
}

func (r *Router) startReads() {
	q := &r.reads
	for q.due = false; q.idle > 0; {
		run := r.nextRun()
		if len(run) == 0 {
			return
		}
		q.idle--
		r.runReads(run, func() {
			q.idle++
			r.startReads()
		})
	}
}

func (r *Router) nextRun() (run []reading) {
	q, now := &r.reads, r.m.Now()
	for len(run) < readsPerWorker && !q.waiting.Empty() {
		payer := q.waiting.Next()
		if overdraft := q.spent.Overdraft(payer, now); overdraft > 0 {
			q.waiting.Suspend(payer)
			r.m.After(overdraft, func() {
				q.waiting.Resume(payer)
				r.startReads()
			})
		} else if read, _ := q.waiting.Pop(payer); !read.job.answered() {
			run = append(run, read)
		}
	}
	return run
}

// costly reports whether a read that has been made took much time. A page of the ledger can, even if it is empty.
func (read *reading) costly() bool {
	return read.size >= bulkyAnswer || read.request.GetListStranded() != nil
}

// runReads makes reads off the loop until one is costly, and puts back the rest.
func (r *Router) runReads(run []reading, ended func()) {
	began, made := r.m.Now(), 0
	r.m.Go(func() {
		for made == 0 || made < len(run) && !run[made-1].costly() {
			read := &run[made]
			read.response, read.answer = read.shard.Read(read.request)
			read.size = read.response.SizeVT()
			made++
		}
	}, func() {
		if last, now := &run[made-1], r.m.Now(); last.costly() {
			r.reads.spent.Charge(last.payer, max(time.Duration(last.size)*bulkyByteTime, min(now.Sub(began)/4, longestCharge)), now)
		}
		for _, read := range slices.Backward(run[made:]) {
			r.reads.waiting.PushFront(read.payer, read)
		}
		for _, read := range run[:made] {
			if !read.job.answered() {
				r.consider(read.job, read.shard, read.response, read.answer)
			}
		}
		ended()
	})
}
