package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/codec"
)

// An entry's size says little of what applying it takes. An add of 50 bytes makes every replica read a document of a
// megabyte, and write it twice. Only the proposer can foresee that, so it says what each proposal needs. A round's
// proposals then share an entry only as far as one job can hold them. An entry that needs much follows a notice of
// that, by which every replica reserves memory (largejobs.go) and room on its disk (room.go), whenever it comes to it.

// Need is the most that applying some proposals may take, beyond their own size.
type Need struct {
	// Memory is what their job may hold.
	Memory int
	// Made is the size of the documents that they may work out.
	Made int
}

// leastNoticed is the memory for which a notice is worth its entry.
const leastNoticed = 1 << 20

func (n Need) plus(other Need) Need { return Need{n.Memory + other.Memory, n.Made + other.Made} }

func (n Need) notice() []byte {
	return codec.AppendNumbers([]byte{kindNotice}, uint64(n.Memory), uint64(n.Made))
}

// noticeIn returns zero for any other entry.
func noticeIn(e *raftpb.Entry) Need {
	data := e.GetData()
	if len(data) == 0 || data[0] != kindNotice {
		return Need{}
	}
	d := codec.Decoder{Rest: data[1:]}
	return Need{Memory: int(d.Number()), Made: int(d.Number())}
}

// storedBytes is dataBytes, with the documents that the entries give notice of.
func storedBytes(entries ...*raftpb.Entry) (n int) {
	for _, e := range entries {
		n += len(e.GetData()) + noticeIn(e).Made
	}
	return n
}

// expectMade changes the bytes of documents that the group's unapplied proposals may work out, and the host's sum of
// them. Every write reads that sum, so it must not have to look at every group.
func (g *Group) expectMade(bytes int) {
	g.lead.toBeMade += bytes
	g.host.toBeMade += int64(bytes)
}

// expectApplied does the same for the bytes of those proposals.
func (g *Group) expectApplied(bytes int) {
	g.lead.unapplied += bytes
	g.host.inFlight += int64(bytes)
}
