package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

var consumers = flag.Int("consumers", 1, "how many partitions feed follows the changes in")

// timedTenant is written 50 times a second, under a key that is the time.
const timedTenant = "timed"

// followers are consumers over plain HTTP. They check each tenant's order, and keep no records.
type followers struct {
	mu              sync.Mutex
	seqs            map[string]uint64
	resets, records int
	delays          []time.Duration
}

type feedPage struct {
	Items []struct {
		Kind   string `json:"kind"`
		Tenant string `json:"tenant"`
		Seq    uint64 `json:"seq"`
		Ops    []struct {
			Delete string `json:"delete"`
		} `json:"ops"`
	} `json:"items"`
	Next string `json:"next"`
}

// followPeak holds the peak without consumers, with them, and without them again.
func followPeak(ctx context.Context) (finding string, err error) {
	err = withCluster(ctx, *threads, func(c *cluster) error {
		var cores, p99s []float64
		var missed float64
		hold := func() error {
			p, err := c.measure(ctx, peak, *scale*peakRate)
			cores, p99s = append(cores, p.ServerCoresBusy), append(p99s, p.WriteMs.P99)
			missed = max(missed, p.FailedShare)
			return err
		}
		if err := hold(); err != nil {
			return err
		}
		followed, err := c.followDuring(ctx, hold)
		if err != nil {
			return err
		}
		err = hold()
		finding = fmt.Sprintf("%s; missed at most %.4f%%; "+
			"without, with and without it: write p99 %.1f ms, %.2f server cores; ratio %.3f",
			followed, 100*missed, p99s, cores, 2*cores[1]/(cores[0]+cores[2]))
		return err
	})
	return finding, err
}

func (c *cluster) followDuring(ctx context.Context, load func() error) (finding string, _ error) {
	admin, err := c.newClient()
	if err != nil {
		return "", err
	}
	defer admin.Close()
	if _, err := admin.CreateTenant(ctx, timedTenant, pb.East); err != nil {
		return "", err
	}
	f, over := &followers{seqs: map[string]uint64{}}, errors.New("the trial is over")
	group, ctx := errgroup.WithContext(ctx)
	for i := range *consumers {
		group.Go(func() error { return c.follow(ctx, f, i) })
	}
	group.Go(func() error {
		began := time.Now()
		if err := f.awaitStore(ctx, admin); err != nil {
			return err
		}
		finding = fmt.Sprintf("%d records copied in %.1f s", f.records, time.Since(began).Seconds())
		group.Go(func() error { return writeTheTime(ctx, admin) })
		if err := errors.Join(load(), f.awaitStore(ctx, admin)); err != nil {
			return err
		}
		return over
	})
	if err := group.Wait(); !errors.Is(err, over) {
		return "", err
	}
	slices.Sort(f.delays)
	delay := func(percent int) int64 { return f.delays[len(f.delays)*percent/100].Milliseconds() }
	return fmt.Sprintf("%s; then %d resets, delay p50 %d ms, p99 %d ms",
		finding, f.resets-len(f.seqs), delay(50), delay(99)), nil
}

func writeTheTime(ctx context.Context, admin *client.Client) error {
	for began := time.Now(); time.Since(began).Seconds() < float64(*seconds); clock.Sleep(ctx, 20*time.Millisecond) {
		key := strconv.FormatInt(time.Now().UnixNano(), 10)
		if _, err := admin.Commit(ctx, timedTenant, []*pb.Op{{Key: key}}); err != nil {
			return err
		}
	}
	return nil
}

// awaitStore waits until the consumers have every write that has been made by now, and all the records before those.
func (f *followers) awaitStore(ctx context.Context, admin *client.Client) error {
	for t, err := range admin.Tenants(ctx, 0) {
		if err != nil {
			return err
		}
		err = insist(ctx, func() (any, error) {
			f.mu.Lock()
			defer f.mu.Unlock()
			if seq, has := f.seqs[t.Name]; !has || seq < t.Seq {
				return nil, fmt.Errorf("the feed has %s up to write %d of %d", t.Name, seq, t.Seq)
			}
			return nil, nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) follow(ctx context.Context, f *followers, partition int) error {
	nodes := c.layout.Regions["east"]
	url := fmt.Sprintf("%s/v1/changes?limit=1000&wait=5s&partition=%d/%d&cursor=",
		nodes[partition%len(nodes)].HTTP, partition, *consumers)
	for cursor := ""; ; {
		var page feedPage
		if err := insist(ctx, func() (any, error) { return nil, c.readPage(ctx, url+cursor, &page) }); err != nil {
			return err
		}
		if err := f.apply(&page); err != nil {
			return err
		}
		cursor = page.Next
	}
}

func (c *cluster) readPage(ctx context.Context, url string, page *feedPage) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.layout.Token)
	response, err := c.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return errors.New(response.Status)
	}
	return json.UnmarshalRead(response.Body, page)
}

func (f *followers) apply(page *feedPage) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, item := range page.Items {
		switch {
		case item.Kind == pb.ChangeRecords:
			f.records += len(item.Ops)
			continue
		case item.Kind == pb.ChangeReset:
			f.resets++
		case item.Seq != f.seqs[item.Tenant]+1:
			return fmt.Errorf("write %d of %s follows %d", item.Seq, item.Tenant, f.seqs[item.Tenant])
		case item.Tenant == timedTenant:
			sent, _ := strconv.ParseInt(item.Ops[0].Delete, 10, 64)
			f.delays = append(f.delays, time.Since(time.Unix(0, sent)))
		}
		f.seqs[item.Tenant] = item.Seq
	}
	return nil
}
