package verify

import (
	"cmp"
	"context"
	"slices"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// persist makes one part of the comparison: a shard, or with nil the directories. A busy cluster may refuse or drop any
// of its requests, so it begins the part again for as long as both regions lead it. Only the attempt that ends counts.
func (c *comparison) persist(ctx context.Context, shard *uint32, compare func(*comparison) error) error {
	for leaderless := 0; ; {
		attempt := c.branch()
		err := compare(attempt)
		if err == nil {
			c.merge(&attempt.report)
			return nil
		}
		if !client.Code(err).Passing() {
			return err
		}
		if c.east.leads(ctx, shard) && c.west.leads(ctx, shard) {
			leaderless = 0
		} else {
			leaderless++
		}
		if leaderless == looks || !clock.Sleep(ctx, lookEvery) {
			return err
		}
	}
}

// branch returns a comparison that knows which nodes are down and whether the regions are apart, and has counted nothing.
func (c *comparison) branch() *comparison {
	c.mu.Lock()
	defer c.mu.Unlock()
	known := Report{Apart: c.report.Apart, Unread: slices.Clone(c.report.Unread)}
	return &comparison{east: c.east, west: c.west, report: known}
}

func (c *comparison) merge(part *Report) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.report.Tenants += part.Tenants
	c.report.Busy += part.Busy
	c.report.Records += part.Records
	c.report.Apart = cmp.Or(part.Apart, c.report.Apart)
	c.report.Differences = append(c.report.Differences, part.Differences...)
	c.report.Unread = slices.Compact(slices.Sorted(slices.Values(append(c.report.Unread, part.Unread...))))
}

// leads reports whether the region answers, and has a leader for a shard, or with nil for its directory.
func (r region) leads(ctx context.Context, shard *uint32) bool {
	if shard == nil {
		_, err := r.client.Do(ctx, &pb.Request{Body: &pb.Request_ListNodes{ListNodes: &pb.ListNodesRequest{}}})
		return err == nil
	}
	status, err := r.client.Status(ctx, &pb.StatusRequest{Shards: true})
	isLed := func(s *pb.ShardStatus) bool { return s.Shard == *shard && s.Leader != "" }
	return err == nil && slices.ContainsFunc(status.Shards, isLed)
}
