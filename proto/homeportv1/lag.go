package homeportv1

import "time"

// UnknownLag is the lag of a shard of which nothing is known. It may lack all that the other region ever
// wrote, and no clock can be trusted to say since when. So it is longer than any cluster has run: 31 years.
const UnknownLag = 1e9 * time.Second

// LagKnown reports whether a lag in seconds was measured.
func LagKnown(seconds float64) bool { return seconds < UnknownLag.Seconds() }

// LagSecondsOf returns a region's lag from a report of each of its shards, nil for one that gave none.
func LagSecondsOf(shards []*ShardStatus) (seconds float64) {
	for _, s := range shards {
		if s == nil {
			return UnknownLag.Seconds()
		}
		seconds = max(seconds, s.LagSeconds)
	}
	return seconds
}
