package mirror

import (
	"bytes"
	"time"

	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/machine"
)

// historiesWait is how long a page of histories gets, before it is begun again.
const historiesWait = 5 * time.Second

// historyPass is a leader's search for what shard/apply/earlier_releases.go mends. There is one after each rejoin.
type historyPass struct {
	// strandings counts those that the outbox had when the pass began.
	strandings int
	unfinished bool
	// from is the first key of the page that is due at dueAt.
	from  []byte
	dueAt machine.Instant
}

func (s *stream) mendHistories() {
	if n := len(s.shard.ShardState().Outbox.Strandings); n != s.histories.strandings {
		s.histories = historyPass{strandings: n, unfinished: true}
	}
	if !s.histories.unfinished || s.m.Now() < s.histories.dueAt || !s.settled() {
		return
	}
	s.histories.dueAt = s.m.Now().Add(historiesWait)
	page := &mirrorpb.ShortHistories{Shard: s.shard.ID, From: s.histories.from}
	var ok bool
	s.mirror.readers.read(func() { page.Wanted, page.Next, ok = s.shard.ShortHistories(page.From) }, func() {
		switch {
		case !ok || s.peer == nil:
		case page.Wanted.SizeVT() == 0:
			s.histories.pass(page)
		default:
			s.peer.send(machine.TopicMirror, &mirrorpb.Envelope{ShortHistories: page})
		}
	})
}

func (p *historyPass) pass(page *mirrorpb.ShortHistories) {
	if p.unfinished && bytes.Equal(page.From, p.from) {
		*p = historyPass{strandings: p.strandings, unfinished: len(page.Next) > 0, from: page.Next}
	}
}

// hearShortHistories answers the peer shard's page, or takes the answer to this one's.
func (s *stream) hearShortHistories(from *peer, page *mirrorpb.ShortHistories) {
	if page.Answer != nil {
		extend := &shardpb.Command_ExtendHistories{ExtendHistories: page.Answer}
		s.shard.Propose(&shardpb.Command{Body: extend}, func(r shard.Result) {
			if r.Response.GetError() == nil {
				s.histories.pass(page)
			}
		})
		return
	}
	var ok bool
	s.mirror.readers.read(func() { page.Answer, ok = s.shard.Histories(page.Wanted) }, func() {
		if ok {
			from.send(machine.TopicMirror, &mirrorpb.Envelope{ShortHistories: page})
		}
	})
}
