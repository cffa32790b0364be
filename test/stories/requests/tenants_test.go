package requests

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestTenantsThatAreNotCachedAreWrittenTakenOverAndReseeded(t *testing.T) {
	const tenants = 30
	c := NewCluster(t, func(config *core.Config) { config.TenantCacheBytes = 2000 }) // four to a shard
	name := func(i int) string { return fmt.Sprint("shop-", i) }
	writeAndRead := func(through, readIn pb.Region, document string) {
		for i := range tenants {
			token := c.Must(through, Put(name(i), "k", document, "")).GetCommit().Token
			Equal(c, name(i)+"'s record", string(c.Must(readIn, Get(name(i), "k", token)).GetGet().Value), document)
		}
		c.Expect(pb.Code_CODE_TENANT_NOT_FOUND, through, Put("nobody", "k", document, ""))
	}
	for i := range tenants {
		c.Create(name(i), pb.East+pb.Region(i%2))
	}
	writeAndRead(East, West, "1")
	c.Converge()

	c.Kill(East)
	for i := range tenants {
		c.AwaitOwner(name(i), West)
	}
	writeAndRead(West, West, "2")

	c.RestartWith(East, nil)
	c.Converge()
	writeAndRead(East, East, "3")
	c.Owns(West, tenants)
}

func TestANodeMakesOneDigestAtATime(t *testing.T) {
	const shards, slowest = 48, 100 * time.Millisecond
	c := NewCluster(t, func(config *core.Config) { config.Shards = shards })
	for _, n := range c.Nodes[East] {
		n.Machine.Slowness = slowest
	}
	began := c.Now()
	c.Must(East, &pb.Request{Body: &pb.Request_Digest{Digest: &pb.DigestRequest{}}})
	if took := c.Now() - began; took < shards*slowest/4 {
		t.Errorf("%d digests of up to %v each took %v together", shards, slowest, took)
	}
}
