package cache

import (
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/storage"
)

func memoryFor(tenants int) *TenantMemory {
	memory := &TenantMemory{Bytes: tenants * int(CachedBytes("1234"))}
	memory.Shards.Store(1)
	return memory
}

// rows is a store of rows, which calls afterGet between reading one and returning it.
type rows struct {
	storage.Reader
	stored   sync.Map
	afterGet func()
}

func (r *rows) Get(key []byte) ([]byte, error) {
	value, _ := r.stored.Load(string(keyspace.Keys{}.Rest(key)))
	if f := r.afterGet; f != nil {
		r.afterGet = nil
		f()
	}
	stored, _ := value.([]byte)
	return stored, nil
}

// write raises a tenant's seq, in the steps that a batch takes.
func (r *rows) write(x *Tenants, name string) {
	t, was := x.Pin(&keyspace.Source{From: r}, name)
	now := &keyspace.Row{Epoch: 1, Seq: was.Seq + 1}
	t.Ahead.Store(now)
	r.stored.Store(name, now.AppendTo(nil))
	t.Behind.Store(now)
	x.Unpin(t)
}

func TestASlowFetchDoesNotCacheAnOldRow(t *testing.T) {
	for _, evictAgain := range []bool{false, true} {
		store, x := &rows{}, NewTenants(keyspace.Keys{}, memoryFor(2), 0)
		crowdOut := func() {
			for i := range 20 {
				store.write(x, strconv.Itoa(i))
			}
		}
		store.write(x, "acme")
		crowdOut()
		store.afterGet = func() {
			if store.write(x, "acme"); evictAgain {
				crowdOut()
			}
		}
		slow, shown := x.Fetch(&keyspace.Source{From: store}, "acme")
		if _, r := x.Fetch(&keyspace.Source{From: store}, "acme"); r.Seq != 2 {
			t.Errorf("after two writes, the cache has seq %d", r.Seq)
		}
		if shown.Seq != 2 && slow.Ahead.Load() == shown {
			t.Error("the slow reader cannot tell that its row is old")
		}
	}
}

func TestARowThatABatchIsChangingStaysCached(t *testing.T) {
	src, x := &keyspace.Source{From: &rows{}}, NewTenants(keyspace.Keys{}, memoryFor(2), 0)
	x.Partial.Store(true)
	pinned, _ := x.Pin(src, "acme")
	for i := range 20 {
		x.Fetch(src, strconv.Itoa(i))
	}
	if found, r := x.Cached("acme"); found != pinned || r == nil {
		t.Error("readers have evicted it, and would cache the row from before the batch")
	}
}

func TestReadersSeeEveryWriteWhileTheCacheGrowsAndEvicts(t *testing.T) {
	const tenants, writes = 500, 20_000
	store, x := &rows{}, NewTenants(keyspace.Keys{}, memoryFor(tenants/5), 0)
	var written atomic.Int64
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for n := 0; n < writes && !t.Failed(); {
				n = int(written.Load())
				for _, i := range []int{n, n - 1, n / 2} { // the first may be half written
					if _, r := x.Fetch(&keyspace.Source{From: store}, strconv.Itoa(i%tenants)); i >= 0 && i < n && int(r.Seq) <= i/tenants {
						t.Errorf("after write %d, its tenant is at seq %d", i, r.Seq)
					}
				}
			}
		})
	}
	for i := range writes {
		store.write(x, strconv.Itoa(i%tenants))
		written.Add(1)
	}
	readers.Wait()
	for i := range tenants {
		if _, r := x.Fetch(&keyspace.Source{From: store}, strconv.Itoa(i)); r.Seq != writes/tenants {
			t.Fatalf("tenant %d ends at seq %d", i, r.Seq)
		}
	}
}
