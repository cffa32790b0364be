package archive

import (
	"context"

	"golang.org/x/sync/semaphore"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A small tenant's time goes in waiting for its creation to cross the link, and a large one's in its bytes. So the
// work that is under way has a bound on each.
const (
	tenantsAtOnce = 256
	// heldBytes of documents are in memory, and sentBytes of those in commits that have not been answered.
	heldBytes = 64 << 20
	sentBytes = 8 << 20
	// recordBytes is what a record takes beyond its document.
	recordBytes = 200
)

// window bounds the bytes of some work that is under way.
type window struct {
	room *semaphore.Weighted
	// most is what one piece counts for, however large it is. So one can be prepared while another is finished.
	most int
}

func newWindow(bytes int) window { return window{semaphore.NewWeighted(int64(bytes)), bytes / 2} }

// enter waits for room, and fails only if the context ends.
func (w window) enter(ctx context.Context, bytes int) error {
	return w.room.Acquire(ctx, int64(min(bytes, w.most)))
}

func (w window) leave(bytes int) { w.room.Release(int64(min(bytes, w.most))) }

func weightOfTenant(t *pb.Tenant) int { return int(t.Bytes + recordBytes*t.Records) }
