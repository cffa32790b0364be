package shard

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestEveryKindIsDeclared(t *testing.T) {
	for number, name := range shardpb.Kind_name {
		if _, err := apply.FindKind(shardpb.Kind(number)); err != nil {
			t.Errorf("kind.go does not list %s", name)
		}
	}
}

func TestAnUnknownKindIsNeverSkipped(t *testing.T) {
	unknown := &shardpb.Entry{Kind: shardpb.Kind(len(apply.Kinds)), Tenant: "acme"}
	for name, e := range map[string]*shardpb.Entry{
		"an entry":   unknown,
		"a setting":  {Kind: shardpb.Kind_KIND_MOVE, Settings: []*shardpb.Setting{{Kind: unknown.Kind}}},
		"an item":    {Kind: shardpb.Kind_KIND_RESCUE, Rescued: []*shardpb.Item{{Write: unknown}}},
		"a decision": {Kind: shardpb.Kind_KIND_RESCUE, Decisions: []*shardpb.Item{{Write: unknown}}},
	} {
		for _, strandedBy := range []uint64{0, 1} {
			east, west := peerShards(t)
			b := east.nextBatch()
			b.Entries, b.StrandedBy = [][]byte{codec.Encode(e)}, strandedBy
			if west.receive(b) == nil || !west.ShardState().Halted || west.ShardState().Inbox.End >= b.First {
				t.Errorf("the inbox took %s, stranded by %d", name, strandedBy)
			}
		}
		east, west := awaitingSeed(t)
		salvage, _ := east.ReadSalvage(pb.East, east.ShardState().Outbox.End, nil, nil)
		salvage.Entries = append(salvage.Entries, e)
		answer := west.do(&shardpb.Command{Body: &shardpb.Command_Salvage{Salvage: salvage}})
		if answer.GetError() == nil || len(west.ledger()) > 0 {
			t.Errorf("a salvage with %s was taken", name)
		}
	}
}

func TestAReplicaThatAloneHasAnUnknownKindIsNotGivenUp(t *testing.T) {
	east, _ := peerShards(t)
	group, own := east.ShardState().CloneVT(), east.ShardState().CloneVT()
	own.Outbox.End++
	batch := east.Group.Store().Batch()
	batch.Set(east.keys.Log(pb.East).Key(own.Outbox.End), runOf(&shardpb.Entry{Kind: shardpb.Kind(len(apply.Kinds))}))
	old := replica.OldKeys{Unindexed: func() bool { return false }}
	a := salvage.NewAudit(*east.source(batch).Keyspace(), apply.EveryKind{}, old, group, func(uint64, []byte) {})
	if err := a.OfLive(own); !errors.Is(err, keyspace.ErrUnknownKind) {
		t.Fatalf("the audit ended with %v", err)
	}
}

// A command that only a Raft log has is lost unless extraction.itemsOf knows it.
func TestEveryCommandIsRescuedOrKnownNotToBe(t *testing.T) {
	const (
		rescued   = "commit create batch dictionary tenant_dictionary "
		decisions = "move resolve replay_clean set_quota set_index clear_losses " // They may have been refused. Their entries are recovered.
		upkeep    = "tick reconcile vouch takeover undo_step salvage seed abandoned_snapshot losses epoch_bumps " +
			"forgotten_term match_step empty_step rescue preserve_log lost_entries restore set_aside peer_restart " +
			"bumped_incarnation note_delivery note_successor disks_current_at handover_step keep_fork " +
			"extend_histories index_step expire blank_step " +
			"withheld_commit purge_step condemn" // An operation repeats the last until both regions have it.
	)
	bodies := (&shardpb.Command{}).ProtoReflect().Descriptor().Oneofs().ByName("body").Fields()
	for i := range bodies.Len() {
		if name := string(bodies.Get(i).Name()); !slices.Contains(strings.Fields(rescued+decisions+upkeep), name) {
			t.Errorf("have itemsOf rescue the command %s if a client may rely on it, and list it here", name)
		}
	}
	east, _ := peerShards(t)
	unknown := []replica.Proposal{{Data: codec.Encode(&shardpb.Command{Id: 1})}}
	if err := east.Extract(unknown, release.Newest, nil); !errors.Is(err, keyspace.ErrUnknownKind) {
		t.Errorf("the rescue of an unknown command ended with %v", err)
	}
}

// kindStory has East append an entry that West never gets.
type kindStory struct {
	name string
	kind shardpb.Kind
	// prepare may be nil. It leaves East the owner of acme.
	prepare func(east, west *lone)
	append  func(east *lone)
	// lasts says that the entry has its effect even if it is stranded.
	lasts bool
}

var kindStories = []kindStory{
	{name: "puts and deletes", kind: shardpb.Kind_KIND_WRITE, prepare: withOpenItems, append: func(east *lone) {
		ops := []*pb.Op{{Key: "kept"}, {Key: "absent"}, {Key: "new", Value: []byte("1")}}
		east.do(commitOf(&pb.CommitRequest{Tenant: "acme", IdempotencyKey: new("new"), Ops: ops}))
		east.put("new", "2")
	}},
	{name: "indexed writes", kind: shardpb.Kind_KIND_WRITE, prepare: withIndexes, append: func(east *lone) {
		east.put("r0", `{"n":-1}`)
		east.put("new", `{"n":0}`)
		east.do(commitOf(&pb.CommitRequest{Tenant: "acme", Ops: []*pb.Op{{Key: "r1"}}}))
	}},
	{name: "an index built and another dropped", kind: shardpb.Kind_KIND_INDEX, prepare: withIndexes, append: func(east *lone) {
		east.setIndex("new", &pb.IndexDefinition{Fields: []string{"/n"}})
		east.setIndex("unique", nil)
		east.finishIndexes()
	}},
	{name: "a retry", kind: shardpb.Kind_KIND_WRITE, prepare: withOpenItems, append: func(east *lone) {
		east.write("stranded")
	}},
	{name: "a replay", kind: shardpb.Kind_KIND_WRITE, prepare: withOpenItems, append: func(east *lone) {
		east.resolve(&pb.ResolveRequest{Id: east.ledger()[0].Id})
	}},
	{name: "a new tenant", kind: shardpb.Kind_KIND_CREATION, prepare: withOpenItems, append: func(east *lone) {
		east.createNewco(&shardpb.Create{Home: pb.East})
	}},
	{name: "a move away", kind: shardpb.Kind_KIND_MOVE, prepare: withOpenItems, append: func(east *lone) {
		east.moveAcme(pb.West)
	}},
	{name: "a change of home", kind: shardpb.Kind_KIND_MOVE, prepare: withOpenItems, append: func(east *lone) {
		east.moveAcme(pb.East)
	}},
	{name: "a rival takeover", kind: shardpb.Kind_KIND_TAKEOVER, prepare: withOpenItems, append: func(east *lone) {
		east.takeOverIn(5)
	}},
	{name: "some claims", kind: shardpb.Kind_KIND_CLAIM, prepare: withManyTenants, append: func(east *lone) {
		east.takeOverIn(5)
		east.do(HandoverStep())
		east.writeTo("t4")
		east.writeTo("t5")
	}},
	{name: "all claims", kind: shardpb.Kind_KIND_CLAIM, prepare: withManyTenants, append: func(east *lone) {
		east.takeOver()
		east.finishHandovers()
	}},
	{name: "bumps", kind: shardpb.Kind_KIND_RAISE, prepare: withALongHistory, append: func(east *lone) {
		for count := range uint64(2 * apply.EpochsKept) {
			east.bumpEpochs(count + 1)
		}
	}},
	{name: "a discard", kind: shardpb.Kind_KIND_RESOLUTION, prepare: withOpenItems, append: func(east *lone) {
		east.discard(east.ledger()[0])
	}},
	{
		name: "an emptying", kind: shardpb.Kind_KIND_RESOLUTION, lasts: true,
		prepare: func(east, west *lone) {
			withOpenItems(east, west)
			east.discard(east.ledger()[0])
		},
		append: func(east *lone) { east.waitAndEmpty(25, east.ShardState().Outbox.End) },
	},
	{name: "quotas", kind: shardpb.Kind_KIND_QUOTA, prepare: withOpenItems, append: func(east *lone) {
		east.setQuota("first", 1000)
		east.setQuota("second", 2000)
	}},
	{name: "a quota whose key is used again", kind: shardpb.Kind_KIND_QUOTA, append: func(east *lone) {
		east.setQuota("key", 1000)
		east.inOneBatch(func(c *apply.Change) {
			c.DeleteRange(c.Table(schema.IdempotencyRecords)) // as after some hours
			c.Batch.Commit()
		})
		east.setQuota("key", 1000)
	}},
	{name: "a rescue", kind: shardpb.Kind_KIND_RESCUE, lasts: true, append: func(east *lone) {
		_, pieces := piecesFromADisk(east.t.(*testing.T))
		east.fileRescued(pieces...)
	}},
	{
		name: "an expiry", kind: shardpb.Kind_KIND_EXPIRY,
		prepare: func(east, _ *lone) { east.write("old") },
		append: func(east *lone) {
			for range cache.LiveGenerations + 1 {
				east.waitAndEmpty(1, 0)
			}
		},
	},
	{name: "an erasure", kind: shardpb.Kind_KIND_ERASURE, lasts: true, append: func(east *lone) {
		east.condemn("newco", keyspace.Identity{FirstHome: pb.East, Creation: 7})
	}},
	{
		name: "a deletion", kind: shardpb.Kind_KIND_DELETION,
		prepare: func(east, west *lone) {
			withOpenItems(east, west)
			exchange(east, west)
			west.condemnAcme()
		},
		append: func(east *lone) { east.stepPurges(0) },
	},
	{
		name: "a purge", kind: shardpb.Kind_KIND_PURGE, lasts: true,
		prepare: func(east, west *lone) {
			withOpenItems(east, west)
			east.condemnAcme()
		},
		append: func(east *lone) { east.stepPurges(east.ShardState().Outbox.End) },
	},
	{name: "a restart", kind: shardpb.Kind_KIND_RESTART, append: func(east *lone) {
		east.apply(replica.Entry{Branch: 7})
	}},
	{
		name: "a rejoin", kind: shardpb.Kind_KIND_REJOIN,
		append: func(east *lone) { east.appendBare(shardpb.Kind_KIND_REJOIN) },
	},
	{
		name: "a salvage", kind: shardpb.Kind_KIND_SALVAGE,
		append: func(east *lone) { east.appendBare(shardpb.Kind_KIND_SALVAGE) },
	},
}

func (l *lone) moveAcme(to pb.Region) {
	order := l.ShardState().Outbox.End<<2 | uint64(l.Region)
	move := &shardpb.Move{Order: order, To: to, Tenants: []string{"acme"}, DecidesHomes: true}
	if e := l.do(&shardpb.Command{Body: &shardpb.Command_Move{Move: move}}).GetError(); e != nil {
		l.t.Fatal(e)
	}
}

// inOneBatch changes nothing unless do commits the batch.
func (l *lone) inOneBatch(do func(c *apply.Change)) {
	c := l.BeginChange(l.Group.Store().Batch())
	do(c)
	if c.Err != nil {
		l.t.Fatal(c.Err)
	}
}

func (l *lone) apply(e replica.Entry) {
	batch := l.Group.Store().Batch()
	if err := l.Apply(batch, slices.Values([]replica.Entry{e})); err != nil {
		l.t.Fatal(err)
	}
	l.Applied(batch)
}

// appendBare is for the kinds whose commands change tables before they append the entry.
func (l *lone) appendBare(kind shardpb.Kind) {
	l.inOneBatch(func(c *apply.Change) {
		l.ProbeAppend(c, &shardpb.Entry{Kind: kind})
		l.Applied(c.Batch)
	})
}

// exchange delivers both logs, and whatever their entries call for.
func exchange(east, west *lone) {
	for range 3 {
		east.deliver(west, east.ShardState().Outbox.End)
		west.deliver(east, west.ShardState().Outbox.End)
	}
}

// withOpenItems has East take acme over from West, whose last write is stranded. So acme is watched.
func withOpenItems(east, west *lone) {
	east.put("kept", "1")
	east.moveAcme(pb.West)
	exchange(east, west)
	west.write("stranded")
	east.takeOver()
	west.rejoin(east)
}

func withALongHistory(east, west *lone) {
	for range apply.EpochsKept {
		east.moveAcme(pb.West)
		exchange(east, west)
		west.moveAcme(pb.East)
		exchange(east, west)
	}
}

// contents has tables' keys and values, by name.
type contents map[string]string

func contentsIn(s *rules.Source, tables []schema.Table) contents {
	all := contents{}
	for _, t := range tables {
		s.ScanShared(0, t, func(key, value []byte) bool {
			if len(value) > 0 || t != schema.Watches { // A tick drops an empty watch.
				all[fmt.Sprintf("%v %q", t, key)] = fmt.Sprintf("%q", value)
			}
			return true
		})
	}
	return all
}

func (want contents) require(t testing.TB, when string, got contents) {
	t.Helper()
	keys := maps.Clone(want)
	maps.Copy(keys, got)
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		if got[key] != want[key] {
			t.Errorf("%s, %s is %.200s, want %.200s", when, key, cmp.Or(got[key], "gone"), cmp.Or(want[key], "none"))
		}
	}
}

func (l *lone) contentsOf(tables []schema.Table) contents {
	return contentsIn(l.source(l.Group.Store()), tables)
}

func (l *lone) sharedTables() contents {
	return l.contentsOf(slices.Collect(schema.Tables(schema.Shared)))
}

func forEveryKind(t *testing.T, test func(t *testing.T, story kindStory, east, west *lone)) {
	for number, name := range shardpb.Kind_name {
		if !slices.ContainsFunc(kindStories, func(s kindStory) bool { return s.kind == shardpb.Kind(number) }) {
			t.Errorf("kindStories has none for %s", name)
		}
	}
	for _, story := range kindStories {
		t.Run(story.name, func(t *testing.T) {
			east, west := peerShards(t)
			if story.prepare != nil {
				story.prepare(east, west)
			}
			exchange(east, west)
			test(t, story, east, west)
		})
	}
}

func TestEveryKindIsRetractedWithoutATrace(t *testing.T) {
	// The last three are restored too, where no time passes.
	restored := slices.Collect(schema.Tables(schema.Shared))
	restored = append(restored, schema.IdempotencyRecords, schema.Watches, schema.Watched)
	forEveryKind(t, func(t *testing.T, story kindStory, east, _ *lone) {
		before := east.contentsOf(restored)
		stranding := &ownership.Stranding{First: east.ShardState().Outbox.End + 1}
		story.append(east)
		var retracted []shardpb.Kind
		east.inOneBatch(func(c *apply.Change) {
			retracted = east.ProbeRetract(c, stranding)
			if after := contentsIn(&c.Source, restored); !story.lasts {
				before.require(t, "after the retraction", after)
			} else if maps.Equal(before, after) {
				t.Error("its effect has not lasted")
			}
		})
		if !slices.Contains(retracted, story.kind) {
			t.Errorf("the story appended %v", retracted)
		}
	})
}

func TestEveryKindLeavesTheRegionsWithTheSameTables(t *testing.T) {
	for name, heal := range map[string]func(east, west *lone){
		"delivered": func(east, west *lone) {
			if east.ShardState().ForkOpen() {
				west.rejoin(east)
			}
		},
		"undone": func(east, west *lone) {
			west.takeOverIn(6)
			east.rejoin(west)
		},
		"salvaged": func(east, west *lone) {
			west.takeOverIn(6)
			east.beginSalvage(west)
			east.salvageTo(west)
			east.stage(west.pieces())
		},
	} {
		t.Run(name, func(t *testing.T) {
			forEveryKind(t, func(t *testing.T, story kindStory, east, west *lone) {
				story.append(east)
				heal(east, west)
				exchange(east, west)
				finishPurges(east, west)
				west.sharedTables().require(t, "in East", east.sharedTables())
				for table := schema.First; table <= schema.Last; table++ {
					if !table.Declared() && east.source(east.Group.Store()).HasKeys(east.keys.Table(table)) {
						t.Errorf("table %q has keys, and is not declared", byte(table))
					}
				}
			})
		})
	}
}

// withIndexes gives acme two, with more records than the first step takes.
func withIndexes(east, west *lone) {
	withOpenItems(east, west)
	for i := range 40 {
		east.put(fmt.Sprint("r", i), fmt.Sprintf(`{"n":%d}`, i))
	}
	east.setIndex("plain", &pb.IndexDefinition{Fields: []string{"/n"}})
	east.setIndex("unique", &pb.IndexDefinition{Fields: []string{"/n"}, Unique: true})
	east.finishIndexes()
}

// setIndex defines one of acme's under a key of its own, or drops it if the definition is nil.
func (l *lone) setIndex(name string, definition *pb.IndexDefinition) {
	key := new(fmt.Sprint("index-", l.ShardState().Outbox.End))
	put := &pb.PutIndexRequest{Tenant: "acme", Name: name, Definition: definition, IdempotencyKey: key}
	request := &pb.Request{Body: &pb.Request_PutIndex{PutIndex: put}}
	if definition == nil {
		request.Body = &pb.Request_DeleteIndex{DeleteIndex: &pb.DeleteIndexRequest{Tenant: "acme", Name: name, IdempotencyKey: key}}
	}
	l.do(l.SetIndex(request, false))
}

func (l *lone) finishIndexes() {
	for l.state.IndexFrom != nil {
		l.do(l.IndexStep(5))
	}
}

// Package rules has a table of its own, since it cannot import the kinds.
func TestEveryKindOfItemHasRules(t *testing.T) {
	east, _ := peerShards(t)
	for number := range shardpb.Kind_name {
		e := &shardpb.Entry{Kind: shardpb.Kind(number), Handovers: []*shardpb.Handover{{Tenant: "acme"}}}
		isItem, _ := apply.EveryKind{}.NameItem(e)
		east.Look(func(r *reads.Reading) {
			r.JudgeRetry(&shardpb.Item{Write: e}, r)
			if hasRules := !errors.Is(r.Err, keyspace.ErrUnknownKind); hasRules != isItem {
				t.Errorf("%v: it goes to the ledger is %v, and it has rules is %v", e.Kind, isItem, hasRules)
			}
		})
	}
}
