package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	articles   = 200
	orderLines = 40
	firstStock = 1_000_000
)

// A wayToOrder takes one of each of some articles. It reports false if it has lost a race.
type wayToOrder func(ctx context.Context, c *client.Client, tenant string, keys []string) (placed bool, _ error)

func orderByAdds(ctx context.Context, c *client.Client, tenant string, keys []string) (bool, error) {
	ops := []*pb.Op{orderRecord(keys)}
	for _, key := range keys {
		ops = append(ops, &pb.Op{Key: key, Add: &pb.Add{Path: "/n", By: -1, Min: new(int64(0))}})
	}
	_, err := c.Commit(ctx, tenant, ops)
	return err == nil, err
}

// orderByRewrites reads all the stock at once, and writes it back if none has changed.
func orderByRewrites(ctx context.Context, c *client.Client, tenant string, keys []string) (bool, error) {
	ops := make([]*pb.Op, len(keys))
	var readers errgroup.Group
	for i, key := range keys {
		readers.Go(func() error {
			record, err := c.Get(ctx, tenant, key)
			n, rest := splitStock(record.GetValue())
			ops[i] = &pb.Op{Key: key, Value: joinStock(n-1, rest), IfMatch: pb.NilIfEmpty(record.GetEtag())}
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return false, err
	}
	_, err := c.Commit(ctx, tenant, append(ops, orderRecord(keys)))
	if errors.Is(err, client.ErrPreconditionFailed) {
		return false, nil
	}
	return err == nil, err
}

func orderRecord(keys []string) *pb.Op {
	document := fmt.Appendf(nil, `{"status":"open","lines":"%s"}`, keys)
	return &pb.Op{Key: fmt.Sprint("order:", rand.Uint64()), Value: document, IfAbsent: true}
}

func joinStock(n int, rest []byte) []byte { return fmt.Appendf(nil, `{"n":%d,%s`, n, rest) }

func splitStock(document []byte) (n int, rest []byte) {
	first, rest, _ := bytes.Cut(document, []byte(","))
	n, _ = strconv.Atoi(string(bytes.TrimPrefix(first, []byte(`{"n":`)))) // The count at the end would notice.
	return n, rest
}

func description(size int) []byte {
	text := []byte(`"batches":[`)
	for len(text) < size {
		text = fmt.Appendf(text, `{"lot":"%x","cost":%d.%02d,"shelf":"A%d"},`, rand.Uint32(), rand.N(90), rand.N(100),
			rand.N(50))
	}
	return append(text[:len(text)-1], "]}"...)
}

// merchant is one tenant at home in East, from which both coasts order flat out.
type merchant struct {
	name string

	mu    sync.Mutex
	taken map[string]int
	waits map[pb.Region][]time.Duration
}

// trial gives a line for each size of a stock record, with one buyer on each coast and with many.
func (way wayToOrder) trial(ctx context.Context) (finding string, err error) {
	err = withCluster(ctx, *threads, func(c *cluster) error {
		for _, size := range []int{200, 5000, 100_000} {
			for _, buyers := range []int{1, 8} {
				line, err := c.timeOrders(ctx, way, size, buyers)
				if err != nil {
					return err
				}
				finding += fmt.Sprintf("\n  %6d bytes, %d a coast:%s", size, buyers, line)
			}
		}
		return nil
	})
	return finding, err
}

func (c *cluster) newClient() (*client.Client, error) {
	tls, err := c.layout.TLS()
	if err != nil {
		return nil, err
	}
	return client.New(client.Config{East: c.layout.Seeds(pb.East), West: c.layout.Seeds(pb.West), Token: c.layout.Token,
		TLS: tls})
}

func (c *cluster) timeOrders(ctx context.Context, way wayToOrder, size, buyers int) (string, error) {
	m := &merchant{name: fmt.Sprint("orders-", size, "-", buyers), taken: map[string]int{},
		waits: map[pb.Region][]time.Duration{}}
	coasts := map[pb.Region]*client.Client{}
	for _, region := range []pb.Region{pb.East, pb.West} {
		coast, err := c.newClient()
		if err != nil {
			return "", err
		}
		defer coast.Close()
		coasts[region] = coast.In(region)
	}
	rest := description(size)
	if err := m.open(ctx, coasts[pb.East], rest); err != nil {
		return "", err
	}
	length := time.Duration(*seconds) * time.Second
	var buying errgroup.Group
	for region, coast := range coasts {
		for range buyers {
			buying.Go(func() error { return m.buy(ctx, way, coast, region, time.Now().Add(length)) })
		}
	}
	nodes, err := c.watchNodes(ctx, m.name, length)
	if err := errors.Join(err, buying.Wait()); err != nil {
		return "", err
	}
	return m.report(nodes, length), m.count(ctx, coasts[pb.East], rest)
}

func stockKey(article int) string { return fmt.Sprint("stock:", article) }

func (m *merchant) open(ctx context.Context, c *client.Client, rest []byte) error {
	_, err := c.CreateTenant(ctx, m.name, pb.East)
	for i := 0; i < articles && err == nil; i++ {
		_, err = c.Put(ctx, m.name, stockKey(i), joinStock(firstStock, rest))
	}
	if err == nil {
		_, err = c.Delete(ctx, m.name, "none", client.Both())
	}
	return err
}

// buy times an order from its first try, since a buyer who loses a race tries again.
func (m *merchant) buy(ctx context.Context, way wayToOrder, c *client.Client, region pb.Region, until time.Time) error {
	for began := time.Now(); time.Now().Before(until); {
		var keys []string
		for _, article := range rand.Perm(articles)[:orderLines] {
			keys = append(keys, stockKey(article))
		}
		placed, err := way(ctx, c, m.name, keys)
		if err != nil {
			return err
		}
		if placed {
			m.note(region, keys, time.Since(began))
			began = time.Now()
		}
	}
	return nil
}

func (m *merchant) note(region pb.Region, keys []string, wait time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.waits[region] = append(m.waits[region], wait)
	for _, key := range keys {
		m.taken[key]++
	}
}

// count requires each stock record to be, byte for byte, what the orders that were placed have left.
func (m *merchant) count(ctx context.Context, c *client.Client, rest []byte) error {
	if _, err := c.Delete(ctx, m.name, "none"); err != nil { // The reads follow it.
		return err
	}
	for i := range articles {
		record, err := c.Get(ctx, m.name, stockKey(i))
		if err != nil {
			return err
		}
		if want := joinStock(firstStock-m.taken[stockKey(i)], rest); !bytes.Equal(record.Value, want) {
			return fmt.Errorf("%s has %.40s, and should have %.40s", stockKey(i), record.Value, want)
		}
	}
	return nil
}

func (m *merchant) report(nodes []nodeUsage, length time.Duration) (line string) {
	for _, region := range []pb.Region{pb.East, pb.West} {
		waits := slices.Sorted(slices.Values(m.waits[region]))
		line += fmt.Sprintf(" %s %.1f/s", region.Name(), float64(len(waits))/length.Seconds())
		if n := len(waits); n > 0 {
			line += fmt.Sprintf(" (p50 %.1f, p99 %.1f ms)", 1000*waits[n/2].Seconds(), 1000*waits[n*99/100].Seconds())
		}
	}
	cpu := 0.0
	for _, u := range nodes {
		cpu += u.rise("process_cpu_seconds_total")
	}
	return line + fmt.Sprintf("; %.2f ms of CPU each", 1000*cpu/float64(len(m.waits[pb.East])+len(m.waits[pb.West])))
}
