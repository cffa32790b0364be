package api

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/core/storage/segments"
	"tidewell.dev/homeport/internal/node/api/gate"
	"tidewell.dev/homeport/internal/vfs"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// slowDisk has nothing cached, and keeps every prefetch waiting until the test lets go. Then it fails them.
type slowDisk struct {
	vfs.FS
	released context.Context
	waiting  atomic.Int64
}

func (d *slowDisk) Gatherer() vfs.Gatherer { return d }
func (*slowDisk) Able() bool               { return true }
func (*slowDisk) Missing() bool            { return true }
func (*slowDisk) ReadCached(*vfs.Read)     {}

func (d *slowDisk) ReadAll([]vfs.Read, bool) {
	d.waiting.Add(1)
	<-d.released.Done()
}

// prefetching is a backend whose reads all need one record of a real store.
type prefetching struct {
	*script
	space *storage.Space
}

var prefetchedKey = []byte("\x00\x00srk")

func (prefetching) ReadsPromptly() bool { return true }

func (b prefetching) ReadPromptly(requests []*pb.Request, take func(*pb.Response) bool) {
	for _, request := range requests {
		response := reads.AwaitsDisk
		if request.GetGet().GetKey() == "hot" {
			response = record([]byte("1"))
		}
		if !take(response) {
			return
		}
	}
}

func (b prefetching) NewPrefetch() *storage.Prefetch { return b.space.Store().NewPrefetch() }

func (b prefetching) PrefetchRead(p *storage.Prefetch, _ *pb.Request) {
	b.space.PrefetchKey(p, prefetchedKey)
}

func newPrefetching(t *testing.T, disk vfs.FS) prefetching {
	e := must(segments.Open(engine.Config{FS: disk, Dir: "/", MemoryBytes: 1 << 20, Log: slog.Default()}))
	space := storage.NewStore(e, 1<<20, 1).Space(0)
	space.Batch().Set(prefetchedKey, make([]byte, 100))
	space.Batch().Commit()
	space.Seal()
	if err := space.Save(); err != nil {
		t.Fatal(err)
	}
	return prefetching{answering(func(*pb.Request) *pb.Response { return record([]byte("1")) }), space}
}

func TestReadsWaitForTheDiskWithoutASlotUntilItsQueueIsLong(t *testing.T) {
	const readsInBatch = 128
	const room = 8 // batches, each of which needs one read of the disk
	released, letGo := context.WithCancel(context.Background())
	disk := &slowDisk{FS: memfs.New(), released: released}
	s, shutdown := start(t, newPrefetching(t, disk))
	defer letGo()
	s.awaitedBytes.Store(mostAwaitedBytes - room*diskReadBytes)
	requests := make([]*pb.Request, readsInBatch)
	for i := range requests {
		requests[i] = get(uint64(i), "acme")
	}
	var streams []pb.Homeport_ExchangeClient
	for sent := range int64(room + 1) {
		await(func() bool { return s.gate.Holding(gate.Reading) == 0 })
		streams = append(streams, exchangeOn(t, s, tenantToken, requests...))
		await(func() bool { return disk.waiting.Load() > sent })
	}
	if holding := s.gate.Holding(gate.Reading); holding != 1 {
		t.Errorf("%d batches hold a slot, and only the last should", holding)
	}
	letGo()
	for _, stream := range streams {
		for answers := 0; answers < len(requests); {
			answers += len(must(stream.Recv()).Responses)
		}
		_ = stream.CloseSend()
	}
	shutdown() // which waits for all who hold the store
}

func TestAHotRecordDoesNotWaitForItsBatchsDisk(t *testing.T) {
	released, letGo := context.WithCancel(context.Background())
	s, _ := start(t, newPrefetching(t, &slowDisk{FS: memfs.New(), released: released}))
	defer letGo()
	hot := get(2, "acme")
	hot.GetGet().Key = "hot"
	// A read that finds its turn used up is admitted, and on a busy machine any may.
	answered := make(chan uint64, 100)
	for range cap(answered) {
		stream := exchangeOn(t, s, tenantToken, get(1, "acme"), hot)
		go func() {
			if batch, err := stream.Recv(); err == nil {
				answered <- batch.Responses[0].Id
			}
		}()
		select {
		case id := <-answered:
			if id != hot.Id {
				t.Fatalf("request %d was answered", id)
			}
			return
		case <-time.After(200 * time.Millisecond):
		}
	}
	t.Fatal("nothing was answered")
}

// countingPrefetches counts the reads that it is asked to prefetch, by whether their record is hot.
type countingPrefetches struct {
	prefetching
	hot, cold *atomic.Int64
}

func (b countingPrefetches) PrefetchRead(p *storage.Prefetch, request *pb.Request) {
	if request.GetGet().GetKey() == "hot" {
		b.hot.Add(1)
	} else {
		b.cold.Add(1)
	}
	b.prefetching.PrefetchRead(p, request)
}

func TestATaskPrefetchesOnlyItsColdReadsAndMakesThemLast(t *testing.T) {
	released, letGo := context.WithCancel(context.Background())
	backend := countingPrefetches{newPrefetching(t, &slowDisk{FS: memfs.New(), released: released}), new(atomic.Int64), new(atomic.Int64)}
	s, _ := start(t, backend)
	defer letGo()
	crowd := quota.Holding{Account: quota.AccountOf("another", "another")}
	for s.memory.Ample() { // so that no read is tried at once
		s.memory.Charge(quota.Holding{Account: crowd.Account, Bytes: smallAnswer})
		crowd.Bytes += smallAnswer
	}
	defer s.memory.Release(crowd)
	const count, coldEvery = 100, 4
	requests := make([]*pb.Request, count)
	for i := range requests {
		requests[i] = get(uint64(i), "acme")
		if i%coldEvery != 0 {
			requests[i].GetGet().Key = "hot"
		}
	}
	stream, answered := exchangeOn(t, s, tenantToken, requests...), map[uint64]bool{}
	for len(answered) < count {
		for _, response := range must(stream.Recv()).Responses {
			isCold := response.Id%coldEvery == 0
			if response.GetGet() == nil || answered[response.Id] || isCold != (released.Err() != nil) {
				t.Fatalf("after %d answers came %v", len(answered), response)
			}
			answered[response.Id] = true
		}
		if len(answered) == count-count/coldEvery {
			letGo()
		}
	}
	if hot, cold := backend.hot.Load(), backend.cold.Load(); hot != 0 || cold < count/coldEvery {
		t.Errorf("%d hot reads were prefetched, and %d cold ones", hot, cold)
	}
}
