package directory

import (
	"tidewell.dev/homeport/internal/machine"
)

// Atlas is one region's members and placement at some moment. It is never changed once shared.
type Atlas struct {
	// Members is sorted by name.
	Members []Member
	// Shards has, for each shard, the indexes of the members that hold it. The first is the likely leader.
	Shards [][]int
	// Directory has the same for the directory's own group.
	Directory []int
}

// Member is a node of a region.
type Member struct {
	Name string
	Peer machine.Peer
	GRPC string
	HTTP string
	// Down says that the directory has not heard from it lately.
	Down bool
}

// Geography is where everything is, as far as a node knows. It is safe from any goroutine.
type Geography interface {
	// Near returns this region's atlas, or nil before the node has heard.
	Near() *Atlas
	// Far returns the other region's, or nil before the regions have met.
	Far() *Atlas
}
