package shard

import (
	"testing"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// arrangements returns every order of every choice among some letters.
func arrangements(letters string) []string {
	all := []string{""}
	for i := range letters {
		for _, rest := range arrangements(letters[:i] + letters[i+1:]) {
			all = append(all, letters[i:i+1]+rest)
		}
	}
	return all
}

// East's changes a and b are stranded. West takes their retries among changes of its own, and then dies in its turn.
func TestARetryUndoesNoLaterQuotaHoweverTheRejoinGoes(t *testing.T) {
	for name, beforeWestDies := range map[string]func(east, west *lone){
		"East has heard nothing": func(_, _ *lone) {},
		"East has the retries":   func(east, west *lone) { east.undoFor(west) },
		"West has put it right":  func(east, west *lone) { east.rejoin(west) },
		"East has heard of that": func(east, west *lone) {
			east.rejoin(west)
			west.deliverAll(east)
		},
	} {
		for _, inWest := range arrangements("abxy") {
			t.Run(name+" "+inWest, func(t *testing.T) {
				east, west := peerShardsAt(t, release.Identities)
				east.decideUnder("a", 'a')
				east.decideUnder("b", 'b')
				west.takeOver()
				want := uint64('b')
				for _, change := range inWest {
					west.decideUnder(string(change), uint64(change))
					if change > 'b' {
						want = uint64(change)
					}
				}
				beforeWestDies(east, west)
				east.takeOverIn(3)
				west.rejoin(east)
				east.deliverAll(west)
				west.wantSettings("acme", want, pb.East)
				for _, change := range "ab" + inWest {
					east.setQuota(string(change), uint64(change))
					east.wantSettings("acme", want, pb.East)
				}
			})
		}
	}
}

// A returning replica whose logs are trimmed has only its last decision.
func TestALostRetryThatReturnsAloneBringsTheQuotaBeneathIt(t *testing.T) {
	east, west := peerShardsAt(t, release.Identities)
	east.decideUnder("first", 100)
	west.takeOver()
	west.decideUnder("later", 200)
	west.decideUnder("first", 100)
	retry := west.outboxEntry(west.ShardState().Outbox.End).Settings[0]
	lost := new(apply.Change).SettingItem(&shardpb.Item{Write: &shardpb.Entry{}, Known: west.ShardState().CloneVT()}, retry)
	east.do(&shardpb.Command{Body: &shardpb.Command_Rescue{Rescue: &shardpb.Rescue{Decisions: []*shardpb.Item{lost}}}})
	east.wantSettings("acme", 200, pb.East)
}
