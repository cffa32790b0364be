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
func (s *Service) Disk() uint64 { return s.host.DiskGeneration() }

// noticeSuccessors tells the host who has changed machines since an earlier cluster map, if this node has been on another than its own.
func (a *agent) noticeSuccessors(earlier *clusterMap) {
	latest := a.near.clusterMap
	moved := func(name string) bool {
		was, is := findMember(earlier, name), findMember(latest, name)
		return was.GetPeer() != "" && is.GetPeer() != "" && (was.Peer != is.Peer || was.Disk != 0 && was.Disk < is.Disk)
	}
	if latest.Version <= earlier.Version || !moved(a.name) {
		return
	}
	switch was, is := findMember(earlier, a.name), findMember(latest, a.name); {
	case is.Peer != a.m.Self().Address && is.Peer != was.Peer:
		a.host.HadSuccessors(moved)
	case was.Disk == a.Disk() && is.Disk > a.Disk():
		a.host.HadSuccessors(moved)
		a.host.Outdate(is.Disk) // or its successor would still be on the later disk
	default:
		return
	}
	a.m.Log().Warn("this node has run on another machine since it last heard the directory", "at", findMember(latest, a.name).Peer)
}
