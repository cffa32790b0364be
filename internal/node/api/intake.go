package api

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"tidewell.dev/homeport/internal/core/quota"
)

// smallFrameBytes is the largest frame that is read without asking the intake.
const smallFrameBytes = 64 << 10

// intake bounds the bytes of each payer's large frames that are being read at once. The rest wait in the kernel.
//
// To close connections once they hold too much is not enough. Four hundred that each send most of 8 MiB are read
// side by side, and the buffers of those that are closed pile up faster than the collector frees them.
type intake struct {
	share int64

	mu     sync.Mutex
	queues map[quota.Payer]*intakeQueue
}

type intakeQueue struct {
	room   *semaphore.Weighted
	frames int // that are waiting or being read
}

func newIntake(share int) *intake {
	return &intake{share: int64(share), queues: map[quota.Payer]*intakeQueue{}}
}

// reserve waits until the payer has room for a frame, and holds that room while read runs.
func (in *intake) reserve(ctx context.Context, payer quota.Payer, bytes int, read func() error) error {
	queue := in.join(payer)
	defer in.leave(payer, queue)
	if err := queue.room.Acquire(ctx, int64(bytes)); err != nil {
		return err
	}
	defer queue.room.Release(int64(bytes))
	return read()
}

func (in *intake) join(payer quota.Payer) *intakeQueue {
	in.mu.Lock()
	defer in.mu.Unlock()
	queue := in.queues[payer]
	if queue == nil {
		queue = &intakeQueue{room: semaphore.NewWeighted(in.share)}
		in.queues[payer] = queue
	}
	queue.frames++
	return queue
}

func (in *intake) leave(payer quota.Payer, queue *intakeQueue) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if queue.frames--; queue.frames == 0 {
		delete(in.queues, payer)
	}
}
