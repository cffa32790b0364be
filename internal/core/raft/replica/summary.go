package replica

import (
	"bytes"
)

// Summarizer is a state machine that can say in a few bytes what its keys hold. Config.CanReseed and Config.Unsent
// judge by those. Each checkpoint puts them in the log too, since they are needed just when the keys cannot be read.
type Summarizer interface {
	// Summary runs on the loop, after Settle. If it returns nil, the last one stands.
	Summary() []byte
}

func (rr *repairer) summarize() {
	if s, can := rr.state.(Summarizer); can {
		if summary := s.Summary(); summary != nil {
			rr.applied.Summary = summary
			rr.applied.Reassembled = false
			rr.applied.Extents = nil
		}
	}
}

func (rr *repairer) logSummary() {
	if !bytes.Equal(rr.applied.Summary, rr.log.state.GetSummary()) {
		rr.log.saveHeadWith(rr.applied)
		rr.host.syncer.request()
		rr.host.turnSoon()
	}
}
