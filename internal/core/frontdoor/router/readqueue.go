package router

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// readsPerWorker is how many reads go off the loop together. Handing work over costs more than a read
	// from memory does, but reads from a disk should overlap.
	readsPerWorker = 32
	runTime        = time.Millisecond
	// workerBytes is what a worker may hold: a run of small answers, the largest page, and both of them encoded.
	workerBytes = 16 << 20
	// A bulkyAnswer ends its worker's run.
	bulkyAnswer = 64 << 10
)

// readQueue is the reads that the loop has asked for: those of other nodes, those that have waited for a token, and what
// writes need to know. Few are made at a time. When a cut heals, 4,096 lists that wait for one token are all due, at 4 MiB each.
type readQueue struct {
	m           machine.Machine
	usage       *quota.Usage
	newPrefetch func() *storage.Prefetch
	// held is told of each read that is held behind its flow's answers.
	held func(*job)

	waiting quota.Queue[reading]
	scans   scanQueue
	idle    int  // how many more workers may run
	due     bool // startReads will run soon
	stalls  map[flow]*stall
	// lastWait is how much of its time the last run spent on anything but its reads.
	lastWait time.Duration
}

// flow is one quota account's reads from one node.
type flow struct {
	asker   asker
	account quota.Account
}

// stall is a flow whose answers wait for the network. Once they are bulky, its further reads are held until they have all left.
// To make those reads would only add to the answers that wait, at up to 4 MiB each. But a small answer to the other
// region has a connection of its own, so a read of one record is held only once it has proved to be bulky.
type stall struct {
	bytes int
	held  quota.Queue[reading]
}

// reading is one look at a local replica for a job.
type reading struct {
	job *job
	// shard, request and found are set if the read is a request's.
	shard   *shard.Shard
	request *pb.Request
	found   *finding
	// read runs off the loop, and returns the bytes of its answer. done follows on the loop, unless the job has been answered.
	read func() int
	done func()
	size int
	took time.Duration
}

// lookUp answers a question about a job off the loop.
func (q *readQueue) lookUp(j *job, question func() bool, done func(yes bool)) {
	var yes bool
	q.enqueue(reading{job: j, done: func() { done(yes) }, read: func() int {
		yes = question()
		return 0
	}})
}

// enqueue has a worker make a read, in its quota account's turn.
func (q *readQueue) enqueue(read reading) {
	read.job.readingIn, read.job.reading = &q.waiting, q.waiting.Push(read.job.account, read)
	if !q.due {
		q.due = true
		q.m.Soon(q.startReads)
	}
}

func (q *readQueue) startReads() {
	for q.due = false; q.idle > 0; {
		run := q.nextRun()
		if len(run) == 0 {
			return
		}
		q.idle--
		q.runReads(run, func() {
			q.idle++
			q.startReads()
		})
	}
}

func (q *readQueue) nextRun() (run []reading) {
	for len(run) < readsPerWorker && !q.waiting.Empty() {
		read, _ := q.waiting.Pop(q.waiting.Next())
		if !q.hold(read) {
			run = append(run, read)
		}
	}
	return run
}

// hold keeps a read back if its answer would only wait behind those of its flow, and reports whether it did.
func (q *readQueue) hold(read reading) bool {
	j := read.job
	s := q.stalls[flow{j.asker, j.account}]
	if s == nil || s.bytes < bulkyAnswer || j.mayOvertake() && read.size < bulkyAnswer {
		return false
	}
	if read.found != nil {
		read.found.response = nil
	}
	j.readingIn, j.reading = &s.held, s.held.Push(j.account, read)
	q.held(j)
	return true
}

// mayOvertake reports whether the job is the other region's read of one record.
func (j *job) mayOvertake() bool { return j.source == remoteRegion && j.GetRequest().GetGet() != nil }

// holdReads notes that an answer waits for the network, until the function that it returns is called.
func (q *readQueue) holdReads(f flow, bytes int) (left func()) {
	s := q.stalls[f]
	if s == nil {
		s = &stall{}
		q.stalls[f] = s
	}
	s.bytes += bytes
	return func() {
		if s.bytes -= bytes; s.bytes == 0 {
			delete(q.stalls, f)
			for read, found := s.held.Pop(f.account); found; read, found = s.held.Pop(f.account) {
				q.enqueue(read)
			}
		}
	}
}

func (q *readQueue) putBack(reads []reading) {
	for _, read := range slices.Backward(reads) {
		if j := read.job; !j.answered() {
			j.readingIn, j.reading = &q.waiting, q.waiting.PushFront(j.account, read)
		}
	}
}

// runReads makes reads off the loop until one is bulky or the run has taken its time, and puts back the rest.
func (q *readQueue) runReads(run []reading, ended func()) {
	// On a busy machine a run waits long for its worker, and then for the loop. It may work for as long as the last one
	// waited, since with one read to a run the queue would never empty.
	made, handedOver, mayTake := 0, q.m.Now(), max(runTime, q.lastWait)
	q.m.Go(func() {
		q.prefetch(run)
		began := q.m.Now()
		for until := began.Add(mayTake); made == 0 || made < len(run) && run[made-1].size < bulkyAnswer && began < until; made++ {
			read := &run[made]
			read.size = read.read()
			read.took = q.m.Now().Sub(began)
			began = began.Add(read.took)
		}
	}, func() {
		q.putBack(run[made:])
		q.lastWait = q.m.Now().Sub(handedOver)
		for _, read := range run[:made] {
			q.lastWait -= read.took
			q.usage.Charge(read.job.account, read.took)
			if j := read.job; !j.answered() && (!j.mayOvertake() || !q.hold(read)) {
				read.done()
			}
		}
		ended()
	})
}
