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
	runTime        = time.Millisecond
	// workerBytes is what a worker may hold: a run of small answers, the largest page, and both of them encoded.
	workerBytes = 16 << 20
	// A bulkyAnswer ends its worker's run, and its payer's next reads wait sendByteTime for each of its bytes. Nothing tells
	// the router when an answer has left, so this is what keeps a payer from filling the queue to another node: 70 MB a second.
	bulkyAnswer  = 64 << 10
	sendByteTime = 15 * time.Nanosecond
)

// readQueue is the reads that the loop has asked for: those of other nodes, and those that have waited for a token.
// Few are made at a time. When a cut heals, 4,096 lists that wait for one token are all due, at 4 MiB each.
type readQueue struct {
	waiting quota.Queue[reading]
	idle    int  // how many more workers may run
	due     bool // startReads will run soon
	paced   map[quota.Payer]*pacing
	// lastWait is how much of its time the last run spent on anything but its reads.
	lastWait time.Duration
}

// pacing is a payer whose bulky answers are on their way, and its reads that have come up meanwhile.
type pacing struct {
	bytes int // that have yet to be waited for
	reads []reading
}

// reading is one look at a local replica for a job.
type reading struct {
	job      *job
	payer    quota.Payer
	shard    *shard.Shard
	request  *pb.Request // or nil, to fetch only the tenant
	tenant   string
	response *pb.Response
	answer   shard.Answer
	size     int
	took     time.Duration
}

func (read *reading) run() {
	if read.request != nil {
		read.response, read.answer = read.shard.Read(read.request)
	} else if !read.shard.FetchTenant(read.tenant) {
		read.response = read.shard.NotCaughtUp().Response()
	}
}

// queueRead reads for a job off the loop, in its payer's turn.
func (r *Router) queueRead(j *job, s *shard.Shard) {
	read := reading{job: j, payer: quota.PayerFor(j.Actor, j.GetRequest()), shard: s}
	if read.request = j.GetRequest(); read.request.GetDigest() != nil {
		r.runReads([]reading{read}, func() {}) // Only an admin may ask for it, and it would keep a worker for minutes.
		return
	}
	r.enqueue(read)
}

// fetchTenant has a worker bring a tenant into its shard's cache, in the payer's turn, and then takes the job's step again.
func (r *Router) fetchTenant(j *job, s *shard.Shard, tenant string) {
	r.enqueue(reading{job: j, payer: quota.PayerFor(j.Actor, j.GetRequest()), shard: s, tenant: tenant})
}

func (r *Router) enqueue(read reading) {
	q := &r.reads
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
	for q := &r.reads; len(run) < readsPerWorker && !q.waiting.Empty(); {
		read, _ := q.waiting.Pop(q.waiting.Next())
		switch p := q.paced[read.payer]; {
		case read.job.answered():
		case p != nil:
			p.reads = append(p.reads, read)
		default:
			run = append(run, read)
		}
	}
	return run
}

// pace holds back a payer's reads for as long as a bulky answer may take to send.
func (r *Router) pace(payer quota.Payer, bytes int) {
	q := &r.reads
	if p := q.paced[payer]; p != nil {
		p.bytes += bytes
		return
	}
	p := &pacing{}
	q.paced[payer] = p
	r.m.After(time.Duration(bytes)*sendByteTime, func() {
		if delete(q.paced, payer); p.bytes > 0 {
			r.pace(payer, p.bytes)
		}
		r.putBack(p.reads)
		r.startReads()
	})
}

func (r *Router) putBack(reads []reading) {
	for _, read := range slices.Backward(reads) {
		r.reads.waiting.PushFront(read.payer, read)
	}
}

// runReads makes reads off the loop until one is bulky or the run has taken its time, and puts back the rest.
func (r *Router) runReads(run []reading, ended func()) {
	// On a busy machine a run waits long for its worker, and then for the loop. It may work for as long as the last one
	// waited, since with one read to a run the queue would never empty.
	made, handedOver, mayTake := 0, r.m.Now(), max(runTime, r.reads.lastWait)
	r.m.Go(func() {
		began := r.m.Now()
		for until := began.Add(mayTake); made == 0 || made < len(run) && run[made-1].size < bulkyAnswer && began < until; made++ {
			read := &run[made]
			read.run()
			read.size, read.took = read.response.SizeVT(), r.m.Now().Sub(began)
			began = began.Add(read.took)
		}
	}, func() {
		if last := &run[made-1]; last.size >= bulkyAnswer {
			r.pace(last.payer, last.size)
		}
		r.putBack(run[made:])
		r.reads.lastWait = r.m.Now().Sub(handedOver)
		for _, read := range run[:made] {
			r.reads.lastWait -= read.took
			r.Usage.Charge(read.payer, read.took)
			switch {
			case read.job.answered():
			case read.request != nil:
				r.consider(read.job, read.shard, read.response, read.answer)
			case read.response != nil:
				r.later(read.job, read.response.GetError())
			default:
				r.advance(read.job)
			}
		}
		ended()
	})
}
