package verify

import (
	"context"
	"fmt"
	"slices"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// compareReplicas has a region compare those of a shard, or with nil those of its directory.
func (c *comparison) compareReplicas(ctx context.Context, r region, shard *uint32) error {
	group := "the directory"
	if shard != nil {
		group = fmt.Sprint("shard ", *shard)
	}
	request := &pb.DigestRequest{Shard: shard, Replicas: true}
	found, err := r.client.Digest(ctx, request)
	for look := 1; look < looks && err == nil && c.worthAnotherLook(found); look++ {
		time.Sleep(lookEvery)
		found, err = r.client.Digest(ctx, request)
	}
	if err != nil {
		return fmt.Errorf("%s, the replicas of %s: %w", r.name, group, err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, node := range found.DifferingReplicas {
		what := fmt.Sprintf("the replica of %s on %s differs from its leader's", group, node)
		c.report.Differences = append(c.report.Differences, Difference{What: what})
	}
	c.report.Unread = append(c.report.Unread, found.UnreadReplicas...)
	return nil
}

// worthAnotherLook allows for a busy node, which may seem down for a moment, but not for one that has stayed so.
func (c *comparison) worthAnotherLook(found *pb.DigestResponse) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	isNews := func(node string) bool { return !slices.Contains(c.report.Unread, node) }
	return len(found.DifferingReplicas) == 0 && slices.ContainsFunc(found.UnreadReplicas, isNews)
}
