// Indexes times a query beside a list, the processor time that indexes add to a put, and a build beside a neighbour's writes.
// It starts a local cluster of the binary that it is given, and checks every page. It needs Linux.
package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/clusterfile"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

var (
	records   = flag.Int("records", 200_000, "the orders of the large tenant")
	length    = flag.Duration("for", 4*time.Second, "how long puts are sent")
	onlyLarge = flag.Bool("only-large", false, "time only the large tenant's builds and queries")
	rate      = flag.Int("rate", 10_000, "puts a second")
)

var (
	byStatus = &pb.IndexDefinition{Prefix: "order:", Fields: []string{"/status", "/placed"}}
	byNumber = &pb.IndexDefinition{Prefix: "order:", Fields: []string{"/no"}, Unique: true}
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGPIPE)
	err := run(ctx, flag.Arg(0))
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "indexes:", err)
		os.Exit(1)
	}
}

type trial struct {
	*client.Client
	ctx context.Context
	dir string
}

func run(ctx context.Context, binary string) (err error) {
	dir, err := os.MkdirTemp("", "homeport-indexes-")
	if err != nil {
		return err
	}
	defer func() {
		err = errors.Join(err, exec.Command(binary, "local", "down", "--dir", dir).Run(), os.RemoveAll(dir))
	}()
	up := exec.CommandContext(ctx, binary, "local", "up", "--dir", dir, "--base-port", "0", "--memory", "2GiB", "--detach")
	if output, err := up.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	layout, err := clusterfile.Read(filepath.Join(dir, "cluster.json"))
	if err != nil {
		return err
	}
	t := trial{ctx: ctx, dir: dir}
	if t.Client, err = client.New(client.Config{East: layout.Seeds(pb.East), Token: layout.Token}); err != nil {
		return err
	}
	defer t.Close()
	if err := t.buildAndQuery(); err != nil || *onlyLarge {
		return err
	}
	return t.puts()
}

// order returns about 500 bytes. One in twenty is open.
func order(r *rand.Rand, number int) []byte {
	status := "shipped"
	if number%20 == 0 {
		status = "open"
	}
	document := fmt.Appendf(nil, `{"no":%d,"buyer":"buyer%d@example.com","lines":[`, number, r.IntN(50_000))
	for range 2 + r.IntN(8) {
		document = fmt.Appendf(document, `{"article":"SKU-%05d","quantity":%d,"price":%d.%02d,"warehouse":"W%d"},`,
			r.IntN(90_000), 1+r.IntN(40), r.IntN(300), r.IntN(100), r.IntN(9))
	}
	return fmt.Appendf(document[:len(document)-1], `],"status":%q,"placed":%d}`, status, 1_800_000_000+number)
}

// keyOf scatters the orders, as random ids would.
func keyOf(number int) string { return fmt.Sprintf("order:%016x", uint64(number)*0x9e3779b97f4a7c15) }

func (t trial) load(tenant string, count int) error {
	_, err := t.CreateTenant(t.ctx, tenant, pb.East)
	r := rand.New(rand.NewPCG(rand.Uint64(), 0))
	for first := 0; first < count && err == nil; first += 500 {
		var ops []*pb.Op
		for i := first; i < min(first+500, count); i++ {
			ops = append(ops, &pb.Op{Key: keyOf(i), Value: order(r, i)})
		}
		_, err = t.Commit(t.ctx, tenant, ops)
	}
	return err
}

func (t trial) buildAndQuery() error {
	if err := errors.Join(t.load("large", *records), t.load("neighbour", 1000)); err != nil {
		return err
	}
	time.Sleep(2 * time.Second) // for the link to catch up
	for name, definition := range map[string]*pb.IndexDefinition{"by-status": byStatus, "by-number": byNumber} {
		if err := t.timeBesideNeighbour("build "+name, func() error { return t.define("large", name, definition) }); err != nil {
			return err
		}
	}
	newest := (*records - 1) / 20 * 20
	list := &pb.ListRequest{Tenant: "large", Prefix: "order:", Limit: 50, Reverse: true}
	query := &pb.ListRequest{Tenant: "large", Index: new("by-status"), Eq: new(`["open"]`), Limit: 50, Reverse: true}
	var times [2][]time.Duration
	for range 20 {
		for i, request := range []*pb.ListRequest{list, query} {
			began := time.Now()
			page, err := t.List(t.ctx, request)
			times[i] = append(times[i], time.Since(began))
			if err != nil || len(page.Items) != 50 {
				return fmt.Errorf("%v gave %d records: %w", request, len(page.GetItems()), err)
			}
			for place, record := range page.Items {
				if request == query && record.Key != keyOf(newest-20*place) {
					return fmt.Errorf("the query gave %s in place %d", record.Key, place)
				}
			}
		}
	}
	_ = fmt.Sprintf("50 records: a list p50 %v p99 %v; a query p50 %v p99 %v\n",
		quantile(times[0], 0.5), quantile(times[0], 0.99), quantile(times[1], 0.5), quantile(times[1], 0.99))
	if os.Getenv("EXP") == "" { return nil }
	return t.expire()
}

func (t trial) timeBesideNeighbour(what string, work func() error) error {
	quiet, err := t.neighbour(func() error { time.Sleep(1 * time.Second); return nil })
	if err != nil {
		return err
	}
	began := time.Now()
	busy, err := t.neighbour(work)
	fmt.Printf("%s: %.0f r/s %v was %v\n",
		what, float64(*records)/time.Since(began).Seconds(), busy, quiet)
	return err
}

// expire has all the large tenant's orders fall due at once, since their numbers are times long past.
func (t trial) expire() error {
	if err := t.define("large", "expiry", &pb.IndexDefinition{Fields: []string{"/no"}, Expire: true}); err != nil {
		return err
	}
	awaitFewer := func(than int) error {
		for {
			if now, err := t.Tenant(t.ctx, "large"); err != nil || now.Records < uint64(than) {
				return err
			}
			time.Sleep(5 * time.Millisecond)
		}
	}
	if err := awaitFewer(*records); err != nil {
		return err
	}
	quiet = true
	began := time.Now()
	busy, err := t.neighbour(func() error { return awaitFewer(1) })
	fmt.Printf("expiry: %.0f records/s; a neighbour's write p50, p90 and p99 %v\n", float64(*records)/time.Since(began).Seconds(), busy)
	return err
}

func (t trial) define(tenant, name string, definition *pb.IndexDefinition) error {
	_, err := t.PutIndex(t.ctx, tenant, name, definition)
	for err == nil {
		var now *pb.Tenant
		if now, err = t.Tenant(t.ctx, tenant); now.Index(name).GetState() == pb.IndexReady {
			break
		}
		time.Sleep(5 * time.Millisecond)
	}
	return err
}

// neighbour returns the p50, p90 and p99 of another tenant's writes, 1,000 a second, during some work.
func (t trial) neighbour(work func() error) (string, error) {
	ctx, stop := context.WithCancel(t.ctx)
	var err error
	go func() {
		defer stop()
		err = work()
	}()
	defer t.stages()()
	times, failure := t.putUntil(ctx, 1000, func(r *rand.Rand, _ int) (string, int) { return "neighbour", r.IntN(1000) })
	<-ctx.Done()
	episodes(times)
	return fmt.Sprint(quantile(times, 0.5), quantile(times, 0.9), quantile(times, 0.99)), errors.Join(err, failure)
}

// putUntil sends puts on a timetable, and times each from when it was due.
func (t trial) putUntil(ctx context.Context, rate int, choose func(r *rand.Rand, i int) (tenant string, number int)) ([]time.Duration, error) {
	var sending errgroup.Group
	var times []*time.Duration
	r, began := rand.New(rand.NewPCG(rand.Uint64(), 0)), time.Now()
	for i := 0; ctx.Err() == nil; i++ {
		due, took := began.Add(time.Duration(i)*time.Second/time.Duration(rate)), new(time.Duration)
		time.Sleep(time.Until(due))
		tenant, number := choose(r, i)
		document := order(r, number)
		times = append(times, took)
		sending.Go(func() error {
			_, err := t.Put(t.ctx, tenant, keyOf(number), document)
			*took = time.Since(due)
			return err
		})
	}
	err := sending.Wait()
	all := make([]time.Duration, len(times))
	for i, took := range times {
		all[i] = *took
	}
	return all, err
}

// puts adds new orders, each of which makes a row in both indexes. A few tenants get most of them.
func (t trial) puts() error {
	const tenants = 40
	for i := range tenants {
		plain, indexed := fmt.Sprint("plain-", i), fmt.Sprint("indexed-", i)
		err := errors.Join(t.load(plain, 500), t.load(indexed, 500))
		if err = errors.Join(err, t.define(indexed, "a", byStatus), t.define(indexed, "b", byNumber)); err != nil {
			return err
		}
	}
	cost := map[string][]time.Duration{}
	for round := 1; round <= 3; round++ {
		for _, kind := range []string{"plain-", "indexed-"} {
			ctx, stop := context.WithTimeout(t.ctx, *length)
			before := t.processorTime()
			times, err := t.putUntil(ctx, *rate, func(r *rand.Rand, i int) (string, int) {
				return fmt.Sprint(kind, r.IntN(1+r.IntN(tenants))), round*10_000_000 + i
			})
			stop()
			if err != nil {
				return err
			}
			cost[kind] = append(cost[kind], (t.processorTime()-before)/time.Duration(len(times)))
		}
	}
	fmt.Printf("the nodes' CPU for a put: with no index %v; with two %v\n", cost["plain-"], cost["indexed-"])
	return nil
}

// processorTime adds up that of the processes whose command lines name the cluster's folder.
func (t trial) processorTime() (total time.Duration) {
	lines, _ := filepath.Glob("/proc/[0-9]*/cmdline") // The pattern is valid.
	for _, name := range lines {
		line, _ := os.ReadFile(name) // A process may just have ended.
		stat, _ := os.ReadFile(filepath.Join(filepath.Dir(name), "stat"))
		if fields := bytes.Fields(stat); bytes.Contains(line, []byte(t.dir)) && len(fields) > 14 {
			for _, ticks := range fields[13:15] {
				n, _ := strconv.Atoi(string(ticks))
				total += time.Duration(n) * 10 * time.Millisecond
			}
		}
	}
	return total
}

func quantile(times []time.Duration, q float64) time.Duration {
	slices.Sort(times)
	return times[int(q*float64(len(times)-1))].Round(100*time.Microsecond)
}
