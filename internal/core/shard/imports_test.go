package shard

import (
	"testing"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// epochsPerBump is what a count on the wide scale is worth.
const epochsPerBump = 10_000_000_000_000

const importedAt = 5 * epochsPerBump

// strandedImport returns two shards that have each created newco, East by an import that West's takeover strands.
func strandedImport(t *testing.T) (east, west *lone) {
	east, west = peerShards(t)
	east.createNewco(&shardpb.Create{AfterEpoch: importedAt})
	west.takeOver()
	west.createNewco(&shardpb.Create{})
	return east, west
}

func (l *lone) bumpEpochs(count uint64) {
	l.do(&shardpb.Command{Body: &shardpb.Command_EpochBumps{EpochBumps: count}})
}

func (l *lone) epochOfNewco() uint64 {
	return keyspace.ParseRow(l.source(l.Group.Store()).Get(l.keys.Named(schema.Tenants, "newco"))).Epoch
}

// West may have raised the tenant past the import, and forgotten that. It then does so again, after the epoch bump.
func TestAnEpochBumpCountsThoughAnImportIsPassedAfterIt(t *testing.T) {
	east, west := strandedImport(t)
	east.rejoin(west)
	forgotten := west.epochOfNewco()

	east, west = strandedImport(t)
	west.bumpEpochs(1)
	east.rejoin(west)
	if epoch := west.epochOfNewco(); forgotten <= importedAt || epoch != forgotten+epochsPerBump {
		t.Fatalf("the tenant has epoch %d without the bump, and %d with it", forgotten, epoch)
	}
}

// East knows of the import and of the bump, but has received neither of West's raises.
func TestATakeoverPassesAnImportAndAnEpochBumpTogether(t *testing.T) {
	east, west := strandedImport(t)
	east.rejoin(west)
	west.bumpEpochs(1)
	east.bumpEpochs(1)
	east.do(&shardpb.Command{Body: &shardpb.Command_Takeover{Takeover: &shardpb.Takeover{Term: uint64(ownership.TermOf(3, east.Region))}}})
	if earlier, later := west.epochOfNewco(), east.epochOfNewco(); later <= earlier {
		t.Fatalf("the tenant had epoch %d, and after the takeover it has %d", earlier, later)
	}
}
