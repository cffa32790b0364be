package mirror

import "testing"

// Each shard asks again as soon as it has had its turn, as one with a long build does.
func TestShardsThatKeepAskingGetEqualTurns(t *testing.T) {
	const shards, rounds = 48, 10
	var waiting [shards]waitingStep
	var asked uint64
	for i := range waiting {
		asked++
		waiting[i].number = asked
	}
	var turns [shards]int
	for turn := range shards * rounds {
		next := 0
		for i, step := range waiting {
			if step.goesBefore(waiting[next], turn%2 == 0) {
				next = i
			}
		}
		turns[next]++
		asked++
		waiting[next].number = asked
	}
	for shard, had := range turns {
		if had != rounds {
			t.Fatalf("shard %d had %d turns in %d rounds", shard, had, rounds)
		}
	}
}
