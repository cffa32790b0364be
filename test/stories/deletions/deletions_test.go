package deletions

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

var regions = []pb.Region{East, West}

// secret is in the keys and the documents of the tenant that is deleted, and nowhere else.
const secret = "zqxjkvw"

func oneShard(c *core.Config) { c.Shards, c.LogRetention = 1, 10*time.Second }

func longLogs(c *core.Config) { c.LogRetention = 24 * time.Hour }

// withAcme has East own acme, and also a tenant on either side of it in every table.
func withAcme(t *testing.T, configure ...func(*core.Config)) *Cluster {
	return stock(NewCluster(t, append([]func(*core.Config){oneShard}, configure...)...))
}

func stock(c *Cluster) *Cluster {
	for _, name := range []string{"acm", "acme", "acme2"} {
		c.Must(East, CreationUnder("sign-up", name, East))
		c.Must(East, Put(name, "a", `"`+name+`"`, "first"))
	}
	c.Must(East, secretPut("acme", "kept"))
	c.Converge()
	return c
}

func secretPut(tenant, key string) *pb.Request {
	return Put(tenant, secret+key, `"`+secret+key+`"`, key)
}

func deletion(tenant, key string) *pb.Request {
	request := &pb.DeleteTenantRequest{Tenant: tenant, IdempotencyKey: pb.NilIfEmpty(key)}
	return &pb.Request{Body: &pb.Request_DeleteTenant{DeleteTenant: request}}
}

func deleteAcme(c *Cluster, region pb.Region) *pb.Operation {
	c.Helper()
	return c.Ended(region, c.Begin(region, deletion("acme", "")), "done")
}

// wantGone asks every node, and does not wait.
func wantGone(c *Cluster) {
	c.Helper()
	for _, n := range slices.Concat(c.Nodes[East], c.Nodes[West]) {
		for _, request := range []*pb.Request{Get("acme", "a", ""), Put("acme", "a", `"acme"`, "first")} {
			Equal(c, n.Name+"'s answer", c.DoAt(n, request).GetError().GetCode(), pb.Code_CODE_TENANT_NOT_FOUND)
		}
	}
	wantNoRouteToTheSecret(c)
}

func wantNoRouteToTheSecret(c *Cluster) {
	c.Helper()
	for _, region := range regions {
		shown := fmt.Sprint(c.Ledger(region))
		for _, origin := range regions {
			log := &pb.ReadLogRequest{Origin: origin, Limit: 1000}
			shown += c.Must(region, &pb.Request{Body: &pb.Request_ReadLog{ReadLog: log}}).String()
		}
		if strings.Contains(shown, secret) {
			c.Fatalf("%s shows %s", region.Name(), shown)
		}
		for _, name := range []string{"acm", "acme2"} {
			Equal(c, "a neighbour's record", string(c.Must(region, Get(name, "a", "")).GetGet().Value), `"`+name+`"`)
		}
	}
}

func purged(c *Cluster, o *pb.Operation) bool {
	return c.Do(o.Region(), GetOperation(o.Id)).GetOperation().GetPurged()
}

// awaitPurge searches the files as soon as the operation says purged.
func awaitPurge(c *Cluster, o *pb.Operation) {
	c.Helper()
	c.Eventually("the operation says purged", func() bool { return purged(c, o) })
	Equal(c, "whether a file has the secret", c.OnAnyDisk(secret), false)
}

// audited returns how many stranded writes a region's audit trail says went with a tenant.
func audited(c *Cluster, region pb.Region, tenant string) (sum int) {
	list := &pb.Request{Body: &pb.Request_ListAudit{ListAudit: &pb.ListAuditRequest{}}}
	for _, record := range c.Must(region, list).GetListAudit().Items {
		var writes int
		var of string
		_, err := fmt.Sscanf(record.Detail, "%d stranded writes went with the deleted tenant %s", &writes, &of)
		if err == nil && of == tenant {
			sum += writes
		}
	}
	return sum
}

func TestATenantIsDeletedFromEitherRegion(t *testing.T) {
	for _, region := range regions {
		t.Run(region.Name(), func(t *testing.T) {
			c := withAcme(t)
			c.ShareDictionary(secret)
			for i := range 200 { // so that some pages of the index begin with its keys
				c.Must(East, secretPut("acme", fmt.Sprint(i)))
			}
			c.Must(East, Put("acme2", "b", Noise(1, 250_000), "")) // so that there is too little garbage to compact
			c.Checkpoint()
			c.Must(East, secretPut("acme", "recent"))
			Equal(c, "whether a file has the secret", c.OnAnyDisk(secret), true)

			o := deleteAcme(c, region)
			Equal(c, "purged, while the logs have its writes", o.GetPurged(), false)
			wantGone(c)
			Equal(c, "the tenants", c.Status(West).Tenants, 2)
			c.Expect(pb.Code_CODE_TENANT_NOT_FOUND, region, deletion("acme", ""))
			awaitPurge(c, o)

			c.RestartInTurn(East)
			c.Converge()
			wantGone(c)
		})
	}
}

func TestWritesToADeletedTenantReachNoFile(t *testing.T) {
	c := withAcme(t)
	old := c.Must(East, CreationUnder("sign-up", "acme", East)).GetCreateTenant().Tenant
	awaitPurge(c, deleteAcme(c, East))
	late := secretPut("acme", "kept")
	for _, region := range regions {
		c.Expect(pb.Code_CODE_TENANT_NOT_FOUND, region, late)
	}
	c.Must(East, CreationUnder("again", "acme", East))
	late.Scope = &pb.TenantScope{FirstHome: old.FirstHome, Creation: old.Creation}
	c.Expect(pb.Code_CODE_FORBIDDEN, East, late)
	Equal(c, "whether a file has the secret", c.OnAnyDisk(secret), false)
}

func TestNothingOfADeletedTenantWorksForTheNextOfItsName(t *testing.T) {
	c := withAcme(t)
	c.MoveThereAndBack("acme")
	c.Must(East, KeyedQuota("quota", 1000))
	old, token := c.Tenant(East, "acme"), c.Must(East, secretPut("acme", "last")).GetCommit().Token
	first := c.Ended(West, c.Begin(West, deletion("acme", "leaving")), "done")

	created := c.Must(West, CreationUnder("sign-up", "acme", East)).GetCreateTenant()
	if now := created.Tenant; !created.Created || now.Epoch <= old.Epoch || now.Seq+now.Records != 0 || now.MaxBytes != nil {
		t.Fatalf("after %v came %v", old, created)
	}
	Equal(c, "the seq under an old key", c.Must(East, Put("acme", "a", `"acme"`, "first")).GetCommit().Seq, 1)
	Equal(c, "the seq of another write", c.Must(East, Put("acme", "b", "2", "last")).GetCommit().Seq, 2)
	Equal(c, "the seq of its repeat", c.Must(West, Put("acme", "b", "2", "last")).GetCommit().Seq, 2)
	Equal(c, "the quota under an old key", c.Must(East, KeyedQuota("quota", 1000)).GetTenant().GetMaxBytes(), 1000)
	Equal(c, "a repeat of the deletion", c.Begin(West, deletion("acme", "leaving")).Id, first.Id)
	c.Converge()
	for _, region := range regions {
		Equal(c, "the records", c.Tenant(region, "acme").Records, 2)
		Equal(c, "the epochs", len(c.Tenant(region, "acme").History), 1)
		c.Expect(pb.Code_CODE_NOT_FOUND, region, Get("acme", secret+"kept", ""))
		c.Expect(pb.Code_CODE_TENANT_NOT_FOUND, region, Get("acme", "a", token))
		for _, request := range []*pb.Request{Get("acme", "a", ""), Put("acme", "a", "3", "")} {
			request.Scope = &pb.TenantScope{FirstHome: old.FirstHome, Creation: old.Creation}
			c.Expect(pb.Code_CODE_FORBIDDEN, region, request)
		}
	}
	wantNoRouteToTheSecret(c)
	awaitPurge(c, first)
	c.ReadsTenant("acme", "b", "2")
}

func TestADeletionInACutDestroysNothingUntilTheHeal(t *testing.T) {
	c := withAcme(t)
	c.Cut()
	c.Expect(pb.Code_CODE_OWNER_UNREACHABLE, West, deletion("acme", ""))
	o := c.Begin(East, deletion("acme", ""))
	c.Run(100 * time.Millisecond) // for the followers
	c.Expect(pb.Code_CODE_TENANT_NOT_FOUND, East, Get("acme", "a", ""))
	c.Expect(pb.Code_CODE_TENANT_NOT_FOUND, East, Put("acme", "a", "1", ""))
	c.Expect(pb.Code_CODE_UNAVAILABLE, East, Creation("acme", East))
	c.Run(20 * time.Second)
	Equal(c, "a repeat", c.Begin(East, deletion("acme", "")).Id, o.Id)
	Equal(c, "the state", c.Must(East, GetOperation(o.Id)).GetOperation().State, "running")
	digest := &pb.Request{Body: &pb.Request_Digest{Digest: &pb.DigestRequest{}}}
	Equal(c, "the records that East keeps", c.Must(East, digest).GetDigest().Records, 4)
	c.Heal()
	c.Ended(East, o, "done")
	wantGone(c)
}

func TestADeletionFollowsATenantThatMoves(t *testing.T) {
	c := withAcme(t)
	move := c.Begin(East, Move(West, "acme"))
	deleteAcme(c, East)
	wantGone(c)
	c.Poll(East, GetOperation(move.Id), func(r *pb.Response) bool { return r.GetOperation().GetState() != "running" })
	c.Expect(pb.Code_CODE_TENANT_NOT_FOUND, West, Move(East, "acme"))
	c.Converge()
}

func TestAMemberThatIsDownPutsOffOnlyThePurge(t *testing.T) {
	c := withAcme(t)
	away := c.Nodes[West][2]
	away.Kill()
	o := deleteAcme(c, East)
	c.Run(100 * time.Second)
	o = c.Must(East, GetOperation(o.Id)).GetOperation()
	if o.GetPurged() || !strings.Contains(o.Detail, away.Name) {
		t.Fatalf("the operation is %v", o)
	}
	c.StartNode(West, away, away.Disk)
	c.RestartInTurn(East) // so that another leader follows the operation
	awaitPurge(c, o)
}

func TestAMemberThatOnceHadTheShardIsPurgedToo(t *testing.T) {
	c := stock(NewClusterOf(t, 4, oneShard))
	former := NodesHolding(c, East, 0)[0]
	drain := &pb.ChangeNodeRequest{Name: former.Name, Change: "drain"}
	c.Must(East, &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: drain}})
	c.Eventually("it holds nothing", func() bool { return len(former.Core.Vitals().Replicas) == 0 })
	awaitPurge(c, deleteAcme(c, East))
}

func TestADeletionIsNotDoneWhileAReplicaShowsTheTenant(t *testing.T) {
	c := withAcme(t)
	behind := Without(c.Nodes[West], []*Node{c.Leader(West, 0)})[1]
	var sending machine.Topic
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) { sending = topic }
	c.Blocked = func(_, to machine.Peer) bool { return to == behind.Peer && sending == machine.TopicRaft }
	deleteAcme(c, East)
	if answer := c.DoAt(behind, Get("acme", "a", "")); answer.GetError() == nil {
		t.Fatalf("%s answers %v", behind.Name, answer)
	}
}
