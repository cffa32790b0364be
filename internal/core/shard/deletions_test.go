package shard

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func (l *lone) condemn(name string, tenant keyspace.Identity) {
	order := &pb.DeletionStep{Tenant: name, FirstHome: tenant.FirstHome, Creation: tenant.Creation}
	if e := l.do(&shardpb.Command{Body: &shardpb.Command_Condemn{Condemn: order}}).GetError(); e != nil {
		l.t.Fatal(e)
	}
}

func (l *lone) rowOf(name string) *keyspace.Row {
	_, t := l.Tenants.Load().Fetch(l.source(l.Group.Store()).Keyspace(), name)
	return t
}

func (l *lone) condemnAcme() { l.condemn("acme", l.rowOf("acme").Identity()) }

// stepPurges takes one step of each that is due, and returns the writes that it has had the audit trail count.
func (l *lone) stepPurges(delivered uint64) (audited uint64) {
	for _, p := range l.DuePurges(delivered) {
		audited += Unaudited(p)
		l.Delivered(delivered)
		l.do(PurgeStep(p, 2, Unaudited(p)))
	}
	return audited
}

// finishPurges returns the writes that each region's audit trail has counted.
func finishPurges(east, west *lone) (inEast, inWest uint64) {
	for range 20 {
		inEast += east.stepPurges(west.ShardState().Inbox.End)
		inWest += west.stepPurges(east.ShardState().Inbox.End)
		exchange(east, west)
	}
	if len(east.State().Purges)+len(west.State().Purges) > 0 {
		east.t.Fatalf("East still has the purges %v, and West %v", east.State().Purges, west.State().Purges)
	}
	return inEast, inWest
}

func TestAPurgeLeavesNothingUnderTheNameButTheDeletion(t *testing.T) {
	east, west := peerShards(t)
	east.moveAcme(pb.West)
	exchange(east, west)
	for i := range 7 {
		west.write(fmt.Sprint("stranded ", i))
	}
	east.takeOver()
	west.rejoin(east)
	exchange(east, west)
	east.setQuota("key", 1000)
	east.resolve(&pb.ResolveRequest{Id: east.ledger()[0].Id})
	west.condemnAcme()

	inEast, inWest := finishPurges(east, west)
	if inEast != 6 || inWest != 6 {
		t.Errorf("the regions have counted %d and %d writes, and six were open", inEast, inWest)
	}
	for _, region := range []*lone{east, west} {
		for table := range schema.OfTenants {
			_, end := region.keys.OfTenant(table, "acme")
			has := region.source(region.Group.Store()).HasKeys(region.keys.Named(table, "acme"), end)
			kept := table == schema.Condemned || table == schema.Deletions || table == schema.Watches // until a tick
			if has != kept {
				t.Errorf("in %s, whether table %v has the tenant is %t", region.Region.Name(), table, has)
			}
		}
		if open := region.State().StrandedOpen; open != 0 {
			t.Errorf("%s counts %d open items", region.Region.Name(), open)
		}
	}
}

func TestACommitThatFollowsATombstoneInTheLogIsRefused(t *testing.T) {
	east, _ := peerShards(t)
	east.condemnAcme()
	late := &pb.CommitRequest{Tenant: "acme", Ops: []*pb.Op{{Key: "late"}}}
	var answer *pb.Response
	east.Propose(&shardpb.Command{Body: &shardpb.Command_Commit{Commit: late}}, func(r Result) { answer = r.Response })
	east.world.Run(time.Second)
	if answer.GetError().GetCode() != pb.Code_CODE_TENANT_NOT_FOUND {
		t.Fatalf("the answer is %v", answer)
	}
}

func TestADayOfLogsIsBlankedFiveMinutesAfterAPurge(t *testing.T) {
	east, west := peerShards(t)
	east.write("gone")
	east.condemnAcme()
	finishPurges(east, west)
	purgedThrough := east.ShardState().Outbox.End
	east.createNewco(&shardpb.Create{Home: pb.East})
	wait := func(d time.Duration) {
		a := east.ShardState()
		east.do(east.Tick(&shardpb.Tick{
			Term: a.Term, Delivered: a.Outbox.End,
			ElapsedMs: uint64(d.Milliseconds()), RetentionMs: uint64(24 * time.Hour.Milliseconds()),
		}))
	}
	wait(4 * time.Minute)
	if east.ShardState().Outbox.Trimmed != 0 || east.PurgeTicket() != nil {
		t.Fatal("a region on old disks has not had its five minutes")
	}
	wait(time.Minute)
	for east.State().Blanking != nil {
		if east.PurgeTicket() != nil {
			t.Fatal("the files are to be purged before the logs are blanked")
		}
		east.do(BlankStep(1))
	}
	if log := east.ShardState().Outbox; log.Trimmed != purgedThrough || log.Dropped() != 0 || east.PurgeTicket() == nil {
		t.Fatalf("the outbox is %v, and the purge was at %d", log, purgedThrough)
	}
}

// Bug 340.
func TestAWriteStrandedApartFromItsCreationDoesNotEnterANamesake(t *testing.T) {
	east, west := peerShards(t)
	east.createNewco(&shardpb.Create{Home: pb.East, Creation: 1})
	west.takeOver()
	east.rejoin(west)
	exchange(east, west)
	west.createNewco(&shardpb.Create{Home: pb.West, Creation: 3})

	s, visited := west.source(west.Group.Store()), false
	s.CreationsOf("newco", func(creation *shardpb.Item) {
		visited = true
		e := &shardpb.Entry{Tenant: "newco", Epoch: rules.BeganAt(creation), Seq: 1, Term: creation.Write.Term + 1}
		write := &shardpb.Item{Write: e, Origin: pb.West, StrandedBy: creation.StrandedBy}
		if conflict := s.JudgeTenant(write, s.WatchOf("newco"), west.rowOf("newco")); conflict != rules.ConflictTenant {
			t.Errorf("its conflict is %v", conflict)
		}
	})
	if !visited || !west.rowOf("newco").Exists() {
		t.Fatal("the name has not had two tenants")
	}
}
