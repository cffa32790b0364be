package directory

import (
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/region/directory/directorypb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// mostWaiting bounds the commands that are proposed and not applied, and the amendments behind them.
const mostWaiting = 1024

type proposal struct {
	id   uint64
	done func(error)
}

// amendment is a change to the cluster map that waits its turn. One is proposed at a time, so each is made
// and judged with every earlier one applied.
type amendment struct {
	// make returns the change, or none, or a refusal.
	make  func() (*clusterMap, error)
	audit *pb.AuditRecord
	done  func(error) // may be nil
}

func (s *Service) propose(c *directorypb.Command, done func(error)) {
	st, err := s.controller, ErrNotLeader
	c.Id = s.random()
	c.AfterSecondRelease = true
	if st != nil {
		if len(st.proposals) >= mostWaiting {
			err = ErrBusy
		} else if s.state.group.Propose(codec.Encode(c)) == nil {
			st.proposals = append(st.proposals, proposal{c.Id, done})
			return
		}
	}
	s.m.Soon(func() { done(err) })
}

func (st *controller) applied(outcomes []outcome) {
	for _, o := range outcomes {
		if at := slices.IndexFunc(st.proposals, func(p proposal) bool { return p.id == o.id }); at >= 0 {
			p := st.proposals[at]
			st.proposals = slices.Delete(st.proposals, at, at+1)
			p.done(o.err)
		}
	}
}

func (st *controller) amend(a amendment) {
	if len(st.amendments) >= mostWaiting {
		a.finish(ErrBusy)
		return
	}
	st.amendments = append(st.amendments, a)
	st.amendNext()
}

func (st *controller) amendNext() {
	for st.current() && !st.amending && len(st.amendments) > 0 {
		a := st.amendments[0]
		st.amendments = st.amendments[1:]
		change, err := a.make()
		if err != nil || isEmpty(change) && a.audit == nil {
			a.finish(err)
			continue
		}
		if !isEmpty(change) {
			change.Version = max(change.Version, st.clusterMap().Version+1)
			own := &directorypb.Ancestor{History: st.Restart().Nonce, Version: change.Version}
			change.Ancestry = overlay(change.Ancestry, ancestry{own}, byHistory)
		} else {
			change = nil
		}
		st.amending = true
		st.propose(&directorypb.Command{Amendment: change, Audit: a.audit}, func(err error) {
			st.m.Soon(func() { st.amended(a, err) })
		})
	}
}

func (st *controller) amended(a amendment, err error) {
	st.amending = false
	if err != nil || !st.current() {
		a.finish(err)
		return
	}
	st.noticed()
	if a.done != nil {
		st.publish() // The caller may use the change on any node as soon as it has the answer.
	}
	a.finish(nil)
	st.amendNext()
	st.advance()
}

func (a amendment) finish(err error) {
	if a.done != nil {
		a.done(err)
	}
}

// resign answers all who still wait.
func (st *controller) resign() {
	for _, p := range st.proposals {
		p.done(ErrUnknown)
	}
	for _, a := range st.amendments {
		a.finish(ErrNotLeader)
	}
	for _, s := range st.grantor.spreading {
		s.done(false, ErrUnknown)
	}
}
