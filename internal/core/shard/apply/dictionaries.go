package apply

import (
	"bytes"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A tenant's small documents are compressed with a dictionary of its own, and cannot be read without it. Three rules
// see to it that whoever has such a document also has its dictionary:
//
//  1. A dictionary never changes, and goes only with its tenant, even if the entry that brought it is stranded. It is
//     stored twice, on either side of the records, so that no one bad sector costs a tenant all its records.
//  2. A command or an entry carries every dictionary that it needs, unless both regions are known to have that: it is
//     then shared. A small commit has no room for one, so it stays plain until its tenant's dictionary is shared.
//  3. Nothing enters a bank that lacks its dictionary. A commit is refused, and an entry halts the shard. Only a
//     re-seed may go without one that is lost everywhere, and leaves a note of it (damage_lacking.go). Its documents are then
//     refused as damaged, until it is found.
//
// The second is what lets repair go on as if there were no dictionaries. Say that one arrives in entry 7 during a cut,
// that entry 8 needs it without carrying it, and that all three Raft logs then lose entry 7. The write of entry 8 would
// be intact, and nobody could read it. As it is, any write can be rescued with what the other region has.

// cannotRead reports whether some operations need a dictionary that neither the bank nor the command has.
func (c *Change) cannotRead(tenant string, ops []*pb.Op) bool {
	return len(c.missingDictionaries(tenant, ops)) > 0
}

// canNeverRead is like cannotRead, but allows for a dictionary that is still being sought.
func (c *Change) canNeverRead(tenant string, ops []*pb.Op) bool {
	unheardOf := func(id compression.ID) bool { return !c.AwaitsDictionary(tenant, id) }
	return slices.ContainsFunc(c.missingDictionaries(tenant, ops), unheardOf)
}

func (c *Change) missingDictionaries(tenant string, ops []*pb.Op) []compression.ID {
	if !NeedsDictionary(ops) {
		return nil
	}
	var surelyHere compression.ID
	if !c.State.MayHaveStandIns {
		surelyHere = c.current(tenant).Dictionary.Id
	}
	return slices.DeleteFunc(keyspace.DictionariesNeeded(ops, surelyHere), func(id compression.ID) bool {
		offered := c.offered != nil && id == compression.IDOf(c.offered)
		return offered || c.StoredDictionary(tenant, id) != nil
	})
}

func NeedsDictionary(ops []*pb.Op) bool {
	return slices.ContainsFunc(ops, func(op *pb.Op) bool { return compression.Needs(op.Value) != 0 })
}

// sharedDictionary returns the tenant's if it is shared, and otherwise zero.
func (c *Change) sharedDictionary(tenant string) compression.ID {
	if d := c.current(tenant).Dictionary; d.Shared(c.Here, KnownDelivered(c.State)) {
		return d.Id
	}
	return 0
}

// keepDictionary stores one, and reports false if another already has its name.
func (c *Change) keepDictionary(tenant string, stored []byte) bool {
	id := compression.IDOf(stored)
	if held := c.StoredDictionary(tenant, id); held != nil {
		return bytes.Equal(held, stored)
	}
	for _, key := range c.DictionaryKeys(tenant, id) {
		c.Set(key, stored)
		c.written += len(stored)
	}
	return true
}

// keepCarried stores the dictionaries of an entry that has crossed the link, as keepDictionary does.
func (c *Change) keepCarried(e *shardpb.Entry) bool {
	for _, stored := range e.Dictionaries {
		if !c.keepDictionary(e.Tenant, stored) {
			return false
		}
	}
	return true
}

// adoptDictionary makes a new one the tenant's, and reports whether it may. The tenant's next write carries it.
func (c *Change) adoptDictionary(tenant string, stored []byte) bool {
	t := c.current(tenant)
	if !c.ShardState.Writable() || !t.Live() || t.Owner != c.Here || !t.MayRenewDictionary() {
		return false
	}
	kept := c.keepDictionary(tenant, stored)
	if kept {
		c.Edit(tenant).Dictionary.Become(compression.IDOf(stored), c.Here, 0)
	}
	return kept
}

// takeOffered adopts the dictionary that an accepted commit has brought, if that is new. Many commits may each have
// brought one at once. Those for which the tenant has no more room do without.
func (c *Change) takeOffered(e *shardpb.Entry) {
	if c.offered == nil || bytes.Equal(c.StoredDictionary(e.Tenant, compression.IDOf(c.offered)), c.offered) {
		return
	}
	if !c.adoptDictionary(e.Tenant, c.offered) {
		c.LoosenOffered(c.offered, e.Ops)
	}
}

// attachDictionaries gives a write those that it must carry. A new one of the tenant's comes first.
func (c *Change) attachDictionaries(e *shardpb.Entry) {
	c.takeOffered(e)
	known := c.sharedDictionary(e.Tenant)
	if d := c.current(e.Tenant).Dictionary; d.Id != 0 && d.Offset == 0 && !c.AwaitsDictionary(e.Tenant, d.Id) {
		e.Dictionaries, e.RenewsDictionary = [][]byte{c.StoredDictionary(e.Tenant, d.Id)}, true
		known = d.Id
	}
	for _, id := range keyspace.DictionariesNeeded(e.Ops, known) {
		e.Dictionaries = append(e.Dictionaries, c.StoredDictionary(e.Tenant, id))
	}
}

// A tenant gets a dictionary in one of two ways. A large commit is its own sample, and brings one (shard/commit.go). For a
// tenant that writes a record at a time, the leader now and then holds a review: it reads the newest records around the
// one that was just written, and proposes a dictionary if that would be clearly better for them. The tenant's seq says
// when, so nothing is kept in memory for a tenant, and a new leader has nothing to catch up on.

const (
	// Reviews come at each power of two from firstReview, and then every reviewGap writes.
	firstReview  = 16
	firstRenewal = 64
	reviewGap    = 1024
	// ReviewBytes bounds what a review reads on either side of the record.
	ReviewBytes = 128 << 10
)

// Review names the record around which a tenant's documents are to be looked at.
type Review struct{ Tenant, Key string }

// noteReview follows each write that this region accepts. It changes nothing that replicas must agree on.
func (c *Change) noteReview(e *shardpb.Entry) {
	due := e.Seq >= firstReview && (e.Seq&(e.Seq-1) == 0 || e.Seq%reviewGap == 0)
	if !due || !c.leading || len(e.Ops) == 0 {
		return
	}
	t := c.current(e.Tenant)
	tooSmall := t.Size.Records < compression.FewestSamples || t.Size.Bytes < compression.FewestSampleBytes
	if tooSmall || !t.MayRenewDictionary() {
		return
	}
	if id := t.Dictionary.Id; id == 0 || e.Seq >= firstRenewal && !Suits(c.Dictionaries.Cached(e.Tenant, id), e.Ops) {
		c.Reviews = append(c.Reviews, Review{strings.Clone(e.Tenant), strings.Clone(e.Ops[0].Key)})
	}
}

// Suits reports whether a dictionary, which may be nil, has compressed some operations about as well as its samples.
func Suits(d *compression.Dictionary, ops []*pb.Op) bool {
	compressed, plain := SmallBytes(ops)
	return d != nil && d.Suits(compressed, plain)
}

// SmallBytes adds up the documents that a dictionary could compress.
func SmallBytes(ops []*pb.Op) (compressed, plain int) {
	for _, op := range ops {
		if size := compression.Size(op.Value); size < compression.LargeBytes {
			compressed += len(op.Value)
			plain += size
		}
	}
	return compressed, plain
}
