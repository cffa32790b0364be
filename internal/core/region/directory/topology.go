package directory

import (
	"encoding/binary"
	"hash/fnv"
	"slices"
	"strings"

	"tidewell.dev/homeport/internal/core/region/placement"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Topology is one region's members and placement at some moment. It is never changed once shared.
type Topology struct {
	// Members is sorted by name.
	Members []Member
	// Shards has, for each shard, the indexes of the members that hold it. The first is the likely leader.
	Shards [][]int
	// Directory has the same for the directory's own group.
	Directory []int
	// Refounded says that the region's shards are older than its directory, which therefore cannot tell which of them have served.
	Refounded bool
	// FinishedShards counts the shards whose splits both regions have carried out. Shards may have one more, or several after a loss.
	FinishedShards uint32
	layout         *pb.Layout
	digest         uint64
}

// Member is a node of a region.
type Member struct {
	Name string
	Peer machine.Peer
	// Disk is the generation of its disk's ID, which tells it from a former machine at the same address.
	Disk uint64
	GRPC string
	HTTP string
	// Down says that the directory has not heard from it lately.
	Down bool
}

// DirectoryURLs returns the HTTP addresses of the few members that hold the directory. The topology may be nil.
func (a *Topology) DirectoryURLs() (urls []string) {
	if a == nil {
		return nil
	}
	for _, member := range a.Directory {
		if url := a.Members[member].HTTP; url != "" {
			urls = append(urls, url)
		}
	}
	return urls
}

// HasElsewhere reports whether there is a member of that name at another address, or on a later disk. The topology may be nil.
func (a *Topology) HasElsewhere(name, address string, disk uint64) bool {
	m := a.Member(name)
	return m.Peer.Address != "" && (m.Peer.Address != address || m.Disk > disk)
}

// Lacks reports whether there is no member of that name at that address. A nil topology lacks nobody.
func (a *Topology) Lacks(name, address string) bool {
	return a != nil && a.Member(name).Peer.Address != address
}

// Member returns the member of that name, or the zero value. The topology may be nil.
func (a *Topology) Member(name string) Member {
	if a == nil {
		return Member{}
	}
	if i, found := slices.BinarySearchFunc(a.Members, name, func(m Member, name string) int { return strings.Compare(m.Name, name) }); found {
		return a.Members[i]
	}
	return Member{}
}

// MembersDigest is a hash of the members' names, addresses and disks. That of a nil topology is zero.
func (a *Topology) MembersDigest() uint64 {
	if a == nil {
		return 0
	}
	return a.digest
}

// Geography is where everything is, as far as a node knows. It is safe from any goroutine.
type Geography interface {
	// Near returns this region's topology, or nil before the node has heard.
	Near() *Topology
	// Remote returns the other region's, or nil before the regions have met.
	Remote() *Topology
}

// newTopology returns what the rest of the node sees of a cluster map, or nil unless it places every group.
func newTopology(c *clusterMap, site machine.Site, founded int) *Topology {
	layout := &pb.Layout{Founded: uint32(founded), Splits: c.SplitPlan.GetSplits()}
	shards := int(layout.Count())
	if len(c.Groups) != shards+1 {
		return nil
	}
	a := &Topology{Members: make([]Member, len(c.Members)), Refounded: c.Refounded}
	a.layout, a.FinishedShards = layout, layout.Founded+c.SplitPlan.GetFinished()
	index := make(map[string]int, len(c.Members))
	digest := fnv.New64a()
	for i, m := range c.Members {
		_, _ = digest.Write(binary.BigEndian.AppendUint64([]byte(m.Name+"="+m.Peer), m.Disk))
		index[m.Name] = i
		a.Members[i] = Member{Name: m.Name, Peer: machine.Peer{Site: site, Address: m.Peer}, Disk: m.Disk, GRPC: m.Grpc, HTTP: m.Http, Down: m.Down}
	}
	a.digest = digest.Sum64()
	groups := make([][]int, len(c.Groups))
	all := make([]int, 0, placement.Replicas*len(c.Groups))
	for i, g := range c.Groups {
		start := len(all)
		for _, name := range holders(g) {
			if at, ok := index[name]; ok {
				all = append(all, at)
			}
		}
		groups[i] = slices.Clip(all[start:])
		if len(groups[i]) == 0 {
			return nil
		}
	}
	a.Shards, a.Directory = groups[:shards:shards], groups[shards]
	return a
}
