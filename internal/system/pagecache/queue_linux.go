package pagecache

import (
	"sync"
	"time"

	"github.com/gammazero/deque"
	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/system/aio"
	"tidewell.dev/homeport/internal/system/quiet"
	"tidewell.dev/homeport/internal/vfs"
)

const (
	// slots is how many reads may be at the disk, and slotBytes the most that each may be of.
	slots     = 256
	slotBytes = 16 << 10
	// submittedAtOnce bounds one call, during which its thread cannot be asked to stop.
	submittedAtOnce = 64
	// A round is a little longer than a fast disk takes for a batch, so most reads end in their first.
	round = 500 * time.Microsecond
	// A sync of the Raft log waits behind the reads that are at the disk. So fewer are sent, down to leastDepth,
	// while most take more than slowRounds.
	slowRounds, leastDepth = 4, 8
)

// queue reads around the kernel's cache for all of a process. While it has work, one goroutine wakes once a round,
// takes what has ended, and starts what has arrived. No thread waits for the disk, and none is woken for each read.
type queue struct {
	once    sync.Once
	context aio.Context
	sleeper *quiet.Sleeper
	memory  []byte // of the slots; nil if the kernel has refused any of these

	mu      sync.Mutex
	waiting deque.Deque[directRead]
	running bool

	// These belong to the goroutine.
	slots    [slots]slot
	free     []*slot
	depth    int // how many slots may be in use
	rounds   int
	outcomes [slots]aio.Outcome
}

// directRead is a read, widened to whole blocks.
type directRead struct {
	*vfs.Read
	fd         int
	start, end int64
	ended      *sync.WaitGroup
}

type slot struct {
	directRead
	id      uint64
	began   int // in which round
	memory  []byte
	request aio.Request
}

func (q *queue) open() {
	var err error
	q.context, err = aio.New(slots)
	if err != nil {
		return
	}
	q.sleeper, err = quiet.NewSleeper()
	if err != nil {
		return
	}
	q.memory, err = unix.Mmap(-1, 0, slots*slotBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return
	}
	q.depth = submittedAtOnce
	for i := range q.slots {
		q.slots[i] = slot{id: uint64(i), memory: q.memory[i*slotBytes:][:slotBytes]}
		q.free = append(q.free, &q.slots[i])
	}
}

// add takes those of some reads that it can make, and counts each in a group until it has ended.
func (q *queue) add(reads []*vfs.Read, urgent bool, ended *sync.WaitGroup) {
	q.once.Do(q.open)
	if q.memory == nil {
		return
	}
	taken := make([]directRead, 0, len(reads))
	for _, r := range reads {
		if direct, possible := asDirect(r); possible {
			direct.ended = ended
			taken = append(taken, direct)
		}
	}
	ended.Add(len(taken))

	q.mu.Lock()
	defer q.mu.Unlock()
	for _, r := range taken {
		if urgent {
			q.waiting.PushFront(r)
		} else {
			q.waiting.PushBack(r)
		}
	}
	if !q.running {
		q.running = true
		go q.run()
	}
}

func asDirect(r *vfs.Read) (_ directRead, possible bool) {
	f, ours := r.File.(*file)
	if !ours {
		return directRead{}, false
	}
	f.direct.once.Do(f.openDirect)
	start, end := widen(r.Offset, len(r.Data), f.direct.blockBytes)
	possible = f.direct.blockBytes > 0 && end-start <= slotBytes
	return directRead{Read: r, fd: f.direct.fd, start: start, end: end}, possible
}

func (q *queue) run() {
	for {
		for batch := q.fillSlots(); len(batch) > 0; batch = q.fillSlots() {
			started := q.context.Submit(batch...)
			for _, refused := range batch[started:] {
				q.end(aio.Outcome{ID: refused.ID})
			}
		}
		if len(q.free) == slots && q.stop() {
			return
		}
		q.sleeper.Sleep(round)
		q.rounds++
		ready, _ := q.context.Outcomes(q.outcomes[:]) // It fails only for a context that does not exist.
		for _, outcome := range ready {
			q.adjustDepth(q.rounds - q.slots[outcome.ID].began)
			q.end(outcome)
		}
	}
}

// adjustDepth takes how many rounds a read took.
func (q *queue) adjustDepth(rounds int) {
	if rounds > slowRounds {
		q.depth = max(q.depth-1, leastDepth)
	} else {
		q.depth = min(q.depth+1, slots)
	}
}

// stop reports false if a read has arrived since the goroutine last looked.
func (q *queue) stop() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.running = q.waiting.Len() > 0
	return !q.running
}

func (q *queue) fillSlots() (batch []*aio.Request) {
	q.mu.Lock()
	defer q.mu.Unlock()
	batch = make([]*aio.Request, min(q.waiting.Len(), max(0, q.depth-(slots-len(q.free))), submittedAtOnce))
	for i := range batch {
		s := q.free[len(q.free)-1]
		q.free = q.free[:len(q.free)-1]
		s.directRead = q.waiting.PopFront()
		s.request = aio.NewRequest(aio.Read, uintptr(s.fd), s.memory[:s.end-s.start], s.start)
		s.request.ID, s.began = s.id, q.rounds
		batch[i] = &s.request
	}
	return batch
}

// end frees a slot. A read that ends with its file is short of whole blocks.
func (q *queue) end(outcome aio.Outcome) {
	s := &q.slots[outcome.ID]
	skipped := s.Offset - s.start
	s.Done = outcome.Result >= skipped+int64(len(s.Data))
	if s.Done {
		copy(s.Data, s.memory[skipped:])
	}
	s.ended.Done()
	s.directRead = directRead{}
	q.free = append(q.free, s)
}
