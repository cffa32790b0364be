package core_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestTenantsThatAreNotCachedAreWrittenTakenOverAndReseeded(t *testing.T) {
	const tenants = 30
	c := newCluster(t, func(config *core.Config) { config.TenantCacheBytes = 2000 }) // four to a shard
	name := func(i int) string { return fmt.Sprint("shop-", i) }
	writeAndRead := func(through, readIn pb.Region, document string) {
		for i := range tenants {
			token := c.must(through, put(name(i), "k", document, "")).GetCommit().Token
			equal(c, name(i)+"'s record", string(c.must(readIn, get(name(i), "k", token)).GetGet().Value), document)
		}
		c.expect(pb.Code_CODE_TENANT_NOT_FOUND, through, put("nobody", "k", document, ""))
	}
	for i := range tenants {
		c.create(name(i), pb.East+pb.Region(i%2))
	}
	writeAndRead(east, west, "1")
	c.converge()

	c.kill(east)
	for i := range tenants {
		c.awaitOwner(name(i), west)
	}
	writeAndRead(west, west, "2")

	c.restartWith(east, nil)
	c.converge()
	writeAndRead(east, east, "3")
	c.owns(west, tenants)
}

func TestANodeMakesOneDigestAtATime(t *testing.T) {
	const shards, slowest = 48, 100 * time.Millisecond
	c := newCluster(t, func(config *core.Config) { config.Shards = shards })
	for _, n := range c.nodes[east] {
		n.machine.Slowness = slowest
	}
	began := c.Now()
	c.must(east, &pb.Request{Body: &pb.Request_Digest{Digest: &pb.DigestRequest{}}})
	if took := c.Now() - began; took < shards*slowest/4 {
		t.Errorf("%d digests of up to %v each took %v together", shards, slowest, took)
	}
}
