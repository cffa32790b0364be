package simulation

import (
	"hash/crc32"

	"tidewell.dev/homeport/internal/machine"
)

// trace is a running hash of all that happens, which shows whether two runs were the same.
type trace struct{ sum uint64 }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (r *run) traceBytes(b []byte) {
	const prime = 1099511628211
	r.trace.sum = ((r.trace.sum^uint64(r.world.Now()))*prime ^ uint64(crc32.Checksum(b, castagnoli))) * prime
}

func (r *run) traceMessage(from machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
	r.traceBytes(body)
	r.network.see(topic, body)
	if from.Site == machine.Witness && topic == machine.TopicGrant {
		r.noteVote(to.Site.Region(), body)
	}
}
