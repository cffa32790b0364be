package apply

import (
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// Most tests of applying need a whole replica, and so are in package shard. These methods let them work one part of the
// applier by itself, or forge what an earlier release left behind. Nothing else calls them.

// ProbeAppend appends an entry that no command has judged, and finishes the change.
func (s *Worker) ProbeAppend(c *Change, e *shardpb.Entry) {
	s.applier.outbox.append(c, e)
	s.applier.finish(c)
	c.Finished = c
}

// ProbeRetract retracts the entries of a stranding, newest first, and returns their kinds.
func (s *Worker) ProbeRetract(c *Change, stranding *ownership.Stranding) (retracted []shardpb.Kind) {
	s.applier.undos.storeUndos(c)
	outbox := s.applier.undos.unwind(c)
	for offset := c.ShardState.Outbox.End; offset >= stranding.First; offset-- {
		e, _, _ := outbox.take(stranding, offset)
		s.applier.effects.retract(c, e)
		retracted = append(retracted, e.Kind)
	}
	c.storeRows()
	return retracted
}

// ProbeDropRetry does to the kept retries what the retraction of a write does.
func (s *Worker) ProbeDropRetry(c *Change, e *shardpb.Entry) { s.applier.ledger.dropRetry(c, e) }

// ProbeKeepLastEpochs leaves a tenant only its last epochs.
func (s *Worker) ProbeKeepLastEpochs(c *Change, tenant string, epochs int) {
	s.applier.effects.setEpochChanges(c, tenant, rules.LastOf(c.EpochChanges(tenant), epochs))
}

// ProbeListTwice lists the first item of an idempotency key under that key again.
func (s *Worker) ProbeListTwice(c *Change, under keyspace.KeyHash) {
	s.applier.ledger.listUnderKey(c, under, c.NamesUnder(under)[0])
}

// ProbeWaitingUndos counts the undos that are only in memory.
func (s *Worker) ProbeWaitingUndos() int { return len(s.applier.undos.waiting.undos) }

// ProbeRestart applies a restart to nothing but the change.
func (c *Change) ProbeRestart(r replica.Restart) { new(recovery).restart(c, r) }
