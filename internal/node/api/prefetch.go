package api

import (
	"tidewell.dev/homeport/internal/core/storage"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Prefetcher is a Backend with a disk, which it can ask for the records of many reads at once.
type Prefetcher interface {
	// ReadPromptly is Reader.Read, but gives take reads.AwaitsDisk for a read that needs the disk. It waits for that
	// all the same unless ReadsPromptly.
	ReadPromptly(requests []*pb.Request, take func(*pb.Response) (more bool))
	ReadsPromptly() bool
	// NewPrefetch returns nil while few reads need the disk.
	NewPrefetch() *storage.Prefetch
	PrefetchRead(*storage.Prefetch, *pb.Request)
}

// A task waits for the disk between two turns, since the gate has too few slots to keep a disk busy. But once the disk
// has a long queue, further tasks wait in their turns. They then pay for the time, and the gate shares the disk out.
const (
	mostAwaitedBytes = 4 << 20
	// A read of the disk counts as at least diskReadBytes.
	diskReadBytes = 4 << 10
)

// diskWait is a task's prefetch.
type diskWait struct {
	// covered is how many of the task's next reads it was for.
	covered int
	// pending has begun, and holds the server's store open.
	pending *storage.Prefetch
	bytes   int64
}

// readsPromptly reports whether a read that is tried at once is sure not to wait for the disk.
func (s *Server) readsPromptly() bool { return s.prefetcher != nil && s.prefetcher.ReadsPromptly() }

// tryReads is Reader.Read for those that are tried at once.
func (s *Server) tryReads(requests []*pb.Request, take func(*pb.Response) (more bool)) {
	if s.prefetcher != nil {
		s.prefetcher.ReadPromptly(requests, take)
	} else {
		s.reader.Read(requests, take)
	}
}

// prefetch asks the disk for what the task's next reads will need. It reports whether they must wait for awaitDisk.
func (t *task) prefetch() (pending bool) {
	s, backend := t.server, t.server.prefetcher
	if backend == nil || t.disk.covered > 0 {
		return false
	}
	p := backend.NewPrefetch()
	if p == nil {
		return false
	}
	for t.disk.covered = 0; t.disk.covered < len(t.passes) && !p.Full(); t.disk.covered++ {
		backend.PrefetchRead(p, t.passes[t.disk.covered].request)
	}
	reads, bytes := p.Begin()
	if reads == 0 {
		return false
	}
	if s.awaitedBytes.Load() >= mostAwaitedBytes || !s.store.TryRLock() {
		p.Finish()
		return false
	}
	t.disk.pending, t.disk.bytes = p, int64(max(bytes, reads*diskReadBytes))
	s.awaitedBytes.Add(t.disk.bytes)
	return true
}

// awaitDisk ends the task's prefetch, if one is pending.
func (t *task) awaitDisk() {
	if t.disk.pending != nil {
		t.disk.pending.Finish()
		t.disk.pending = nil
		t.server.awaitedBytes.Add(-t.disk.bytes)
		t.server.store.RUnlock()
	}
}
