package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os/exec"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/bench/oracle"
	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

var (
	stranded        = flag.Int("stranded", 1000000, "the writes that replay strands; enough to last the phase")
	strandedTenants = flag.Int("stranded-tenants", 4000, "the further tenants that those are of")
)

const (
	writersAtOnce = 2000
	keysPerWriter = 200
)

// writer makes a run of writes to records of its own, one after another, and knows what they leave.
type writer struct {
	tenant, prefix string
	writes         int
	left           map[string][]byte
}

// replayInBulk strands writes, and replays them all on the servers, at the leader that takes half of the peak's writes.
func replayInBulk(ctx context.Context) (finding string, err error) {
	err = withCluster(ctx, *threads, func(c *cluster) error {
		admin, err := c.newClient()
		if err != nil {
			return err
		}
		defer admin.Close()
		east := admin.In(pb.East)
		writers := make([]*writer, max(*strandedTenants, writersAtOnce))
		for i := range writers {
			writers[i] = &writer{
				tenant: fmt.Sprint("stranded-", i%*strandedTenants), prefix: fmt.Sprint("order-", i, "-"),
				writes: (*stranded + i) / len(writers), left: map[string][]byte{},
			}
		}
		if err := c.strand(ctx, admin, writers); err != nil {
			return err
		}
		if err := timeSummary(ctx, east); err != nil {
			return err
		}
		finding, err = c.replayUnderLoad(ctx, east)
		return errors.Join(err, each(writers, func(w *writer) error { return w.check(ctx, east) }))
	})
	return finding, err
}

func each(writers []*writer, do func(*writer) error) error {
	var group errgroup.Group
	group.SetLimit(writersAtOnce)
	for _, w := range writers {
		group.Go(func() error { return do(w) })
	}
	return group.Wait()
}

// strand has East write in a cut, die, rejoin, and get its tenants back.
func (c *cluster) strand(ctx context.Context, admin *client.Client, writers []*writer) error {
	east, west := admin.In(pb.East), admin.In(pb.West)
	local := func(args ...string) func() error {
		command := append([]string{"local"}, append(args, "--dir", c.dir)...)
		return func() error { return execute(exec.Command(*binary, command...)) }
	}
	until := func(region *client.Client, holds func(*pb.StatusResponse) bool) func() error {
		return func() error { return awaitStatus(ctx, region, holds) }
	}
	calm := func(s *pb.StatusResponse) bool { return s.StrandedComplete && s.Link.Up && s.Link.BacklogEvents == 0 }
	create := func(w *writer) error {
		return insist(ctx, func() (any, error) { return east.CreateTenant(ctx, w.tenant, pb.East) })
	}
	for _, step := range []func() error{
		func() error { return each(writers[:*strandedTenants], create) },
		until(east, calm), until(west, calm), local("cut"),
		func() error { return each(writers, func(w *writer) error { return c.write(ctx, east, w) }) },
		local("kill", "east"),
		until(west, func(s *pb.StatusResponse) bool { return s.TenantsOwned == s.Tenants && s.ShardsSilent == 0 }),
		local("heal"), c.startEast,
		func() error { return c.timeRejoin(ctx, until(west, calm), until(east, calm)) },
		func() error { return insist(ctx, func() (any, error) { return west.Failback(ctx, pb.East) }) },
		until(west, func(s *pb.StatusResponse) bool { return s.TenantsAway == 0 && calm(s) }),
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// timeRejoin prints how long the stranded writes take to reach both ledgers, with no other load.
func (c *cluster) timeRejoin(ctx context.Context, awaitWest, awaitEast func() error) error {
	var nodes []nodeUsage
	err := insist(ctx, func() (_ any, err error) { // East has only just been started.
		nodes, err = c.beginUsage(ctx)
		return nil, err
	})
	var profilers errgroup.Group
	for _, u := range nodes {
		if *profiles != "" {
			length, file := time.Duration(*seconds)*time.Second, "rejoin-"+u.node.Name+"-cpu.pprof"
			profilers.Go(func() error { return c.profile(ctx, u.node, "profile", length, file) })
		}
	}
	began := time.Now()
	if err := errors.Join(err, awaitWest(), awaitEast()); err != nil {
		return err
	}
	fmt.Printf("Rejoin: %.0f writes a second; us of CPU each:", float64(*stranded)/time.Since(began).Seconds())
	err = c.endUsage(ctx, nodes)
	for _, u := range nodes {
		fmt.Printf(" %s %.1f", u.node.Name, 1e6*u.rise("process_cpu_seconds_total")/float64(*stranded))
	}
	fmt.Println()
	return errors.Join(err, profilers.Wait())
}

func awaitStatus(ctx context.Context, region *client.Client, holds func(*pb.StatusResponse) bool) error {
	return insist(ctx, func() (any, error) {
		status, err := region.Status(ctx, &pb.StatusRequest{})
		if err == nil && !holds(status) {
			err = fmt.Errorf("the status is still %v", status)
		}
		return nil, err
	})
}

// insist tries for five minutes.
func insist(ctx context.Context, try func() (any, error)) error {
	for began := time.Now(); ; {
		_, err := try()
		if err == nil || time.Since(began) > 5*time.Minute || !clock.Sleep(ctx, 200*time.Millisecond) {
			return err
		}
	}
}

// write draws keys with a Zipf exponent of about one, and deletes one time in ten.
func (c *cluster) write(ctx context.Context, east *client.Client, w *writer) error {
	random, load := rand.New(rand.NewPCG(rand.Uint64(), 0)), c.config.Workload
	for i := range w.writes {
		op := &pb.Op{Key: fmt.Sprint(w.prefix, int(math.Pow(keysPerWriter, random.Float64())))}
		if random.IntN(10) == 0 {
			delete(w.left, op.Key)
		} else {
			op.Value = oracle.Shapes[load.Shape(0)].Document(random, load.ValueBytes.Draw(random), 0, 0, oracle.Stamp{})
			w.left[op.Key] = op.Value
		}
		key := client.IdempotencyKey(fmt.Sprint(w.prefix, i))
		if err := insist(ctx, func() (any, error) { return east.Commit(ctx, w.tenant, []*pb.Op{op}, key) }); err != nil {
			return err
		}
	}
	return nil
}

// check reads without the client's tokens, which are of stranded writes.
func (w *writer) check(ctx context.Context, east *client.Client) error {
	var page *pb.Response
	list := &pb.ListRequest{Tenant: w.tenant, Prefix: w.prefix, Limit: keysPerWriter}
	err := insist(ctx, func() (_ any, err error) {
		page, err = east.Do(ctx, &pb.Request{Body: &pb.Request_List{List: list}})
		return nil, err
	})
	right := len(page.GetList().GetItems()) == len(w.left)
	for _, record := range page.GetList().GetItems() {
		right = right && bytes.Equal(record.Value, w.left[record.Key])
	}
	if err == nil && !right {
		return fmt.Errorf("the records %s of %s are not as their writes left them", w.prefix, w.tenant)
	}
	return err
}

func timeSummary(ctx context.Context, east *client.Client) error {
	var clean, unjudged uint64
	began := time.Now()
	for tenant, err := range east.StrandedSummary(ctx, "") {
		if err != nil {
			return err
		}
		clean, unjudged = clean+tenant.Clean, unjudged+tenant.Unjudged
	}
	if clean+unjudged != uint64(*stranded) {
		return fmt.Errorf("the summary has %d clean writes and %d unjudged", clean, unjudged)
	}
	fmt.Printf("Summary: %d clean and %d unjudged in %.2f s.\n", clean, unjudged, time.Since(began).Seconds())
	return nil
}

func (c *cluster) replayUnderLoad(ctx context.Context, east *client.Client) (string, error) {
	phases := []string{peak.phase(*scale*peakRate, 3), peak.phase(*scale*peakRate, *seconds)}
	usual, err := c.offer(ctx, phases, nil)
	if err != nil {
		return "", err
	}
	var took time.Duration
	var nodes []nodeUsage
	var beside errgroup.Group
	during, err := c.offer(ctx, phases, func() {
		beside.Go(func() (err error) {
			took, err = timeReplay(ctx, east)
			return err
		})
		beside.Go(func() (err error) {
			nodes, err = c.watchNodes(ctx, "replay", time.Duration(*seconds)*time.Second)
			return err
		})
	})
	if err := errors.Join(err, beside.Wait()); err != nil {
		return "", err
	}
	was, is := usual.Phases[1], during.Phases[1]
	printUsage(nodes, is)
	perSecond := float64(*stranded) / took.Seconds()
	micros := 1e6 * (is.ServerCoresBusy - was.ServerCoresBusy) * max(is.Seconds, took.Seconds()) / float64(*stranded)
	return fmt.Sprintf("%.0f replays a second for %.1f s, about %.0f us of server CPU each; "+
		"write p50 %.1f ms (usually %.1f), p99 %.1f ms (usually %.1f), missed %.4f%%",
		perSecond, took.Seconds(), micros,
		is.WriteMs.P50, was.WriteMs.P50, is.WriteMs.P99, was.WriteMs.P99, 100*is.FailedShare), nil
}

func timeReplay(ctx context.Context, east *client.Client) (time.Duration, error) {
	began := time.Now()
	o, err := east.ReplayClean(ctx, "")
	for err == nil && o.State == "running" && clock.Sleep(ctx, 50*time.Millisecond) {
		o, err = east.Operation(ctx, o.Id)
	}
	if err == nil && (o.State != "done" || o.Done != uint64(*stranded)) {
		err = fmt.Errorf("the operation ended as %v", o)
	}
	return time.Since(began), err
}
