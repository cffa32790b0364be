package shard

import (
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
)

func TestATenantIsFoundWhileTheIndexGrows(t *testing.T) {
	const tenants = 20_000
	x := newTenants(0)
	var added atomic.Int64
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for n := 0; n < tenants && !t.Failed(); {
				n = int(added.Load())
				x.find(strconv.Itoa(n)) // which may be half added
				for _, i := range []int{n - 1, n / 2} {
					if name := strconv.Itoa(i); n > 0 && (x.find(name) == nil || x.find(name).name != name || x.find("no"+name) != nil) {
						t.Errorf("of %d tenants, %s was not found, or a stranger was", n, name)
					}
				}
			}
		})
	}
	for i := range tenants {
		x.put(&tenant{name: strconv.Itoa(i)})
		added.Add(1)
	}
	readers.Wait()
	if n := len(slices.Collect(x.each())); n != tenants {
		t.Fatalf("it lists %d tenants", n)
	}
}
