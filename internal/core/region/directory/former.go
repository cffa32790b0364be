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

// noticeSuccessors tells the host who has changed address since an earlier cluster map, if this node has been at another than its own.
func (a *agent) noticeSuccessors(earlier *clusterMap) {
	latest := a.near.clusterMap
	moved := func(name string) bool {
		was, is := findMember(earlier, name).GetPeer(), findMember(latest, name).GetPeer()
		return was != "" && is != "" && was != is
	}
	if latest.Version > earlier.Version && moved(a.name) && findMember(latest, a.name).Peer != a.m.Self().Address {
		a.m.Log().Warn("this node has run on another machine since it last heard the directory", "at", findMember(latest, a.name).Peer)
		a.host.HadSuccessors(moved)
	}
}
