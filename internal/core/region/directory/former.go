package directory

// The directory takes any machine for a member, once the one that it has on record is silent. That may be a former one:
//
//  1. Most of a shard's machines are cut off, and run on. Their nodes are started on others, where the shard goes on.
//  2. Those are down when the former machines reach the directory, which records their addresses again.
//  3. They get the lease. Each has only the others for peers, so no replica tells them of their successors (replica/namesake.go).
//
// But a node is sent the cluster map before it reports, and gets no lease until its report is recorded (lease/readdressed.go).
// So the first of them sees that it has been elsewhere, together with most of the shard. So does the second, if the shard could do without the first.
// A node that has only moved finds its name where its own cluster map had it.
//
// A successor may have its predecessor's address, if that is a DNS name. So the map also has the generation of each member's disk, and a
// machine on an earlier disk is treated as one at another address. A reboot gives a later disk, and so has nothing to wait for.

// Disk returns the generation of this node's disk.
func (s *Service) Disk() uint64 { return s.host.DiskGeneration(s.name) }

// HoldsNoShard reports whether this node can only pass requests on. It then needs the lease just to leave its answers unmarked.
func (s *Service) HoldsNoShard() bool { return s.host.HoldsNoShard() }

// noticeSuccessors tells the host who has changed machines, if this node has been on another than its own since an earlier cluster map.
// That map may have some of the successors already. So a member also counts if this node's replicas have not heard the disk that it is on.
func (a *agent) noticeSuccessors(earlier *clusterMap) {
	latest := a.near.clusterMap
	was, is := findMember(earlier, a.name), findMember(latest, a.name)
	if was.GetPeer() == "" || is.GetPeer() == "" || latest.Version <= earlier.Version {
		return
	}
	readdressed := is.Peer != was.Peer && is.Peer != a.m.Self().Address
	if !readdressed && (was.Disk != a.Disk() || is.Disk <= was.Disk) {
		return
	}
	a.m.Log().Warn("this node has run on another machine since it last heard the directory", "at", is.Peer)
	onRecord := func(name, address string) bool {
		is := findMember(latest, name)
		return is != nil && is.Peer == address && is.Disk == a.host.DiskGeneration(name)
	}
	a.host.HadSuccessors(func(name string) bool {
		was, is := findMember(earlier, name), findMember(latest, name)
		return name == a.name || is != nil && (was != nil && was.Peer != is.Peer || is.Disk != a.host.DiskGeneration(name))
	}, onRecord)
	a.host.Outdate(max(is.Disk, a.Disk())) // or its successor would still be on the later disk
}
