package directory

import (
	"errors"
	"fmt"

	"tidewell.dev/homeport/internal/core/region/directory/directorypb"
)

// A region can have two directories at once: one on the machines that it has moved to, and a second on empty or old
// disks elsewhere. Neither sees the other's nodes or credentials. The lease decides which of them speaks for the
// region, and credentials follow it:
//
//  1. A directory that does not speak for its region grants no credential lease, and acknowledges no change of
//     credentials.
//  2. Only the founding that this region deals with can say that it has caught up, or that a change is final.
//  3. A directory that was replaced while it was cut off may never learn of that, and goes on judging those who read
//     from it. Until an operator says that its machines are stopped, neither region acknowledges a change of
//     credentials.
//
// A revocation is recorded even so, since it can only do good. A put is not, since its caller would never be shown the
// new secret.

// Foundings is what the lease knows of that, at the directory's leader.
type Foundings struct {
	// Speaks says that the directory has been confirmed or vouched for, and has no sign that another has taken its
	// place.
	Speaks bool
	// InForce says that it also holds a lease just now, or that the other region answers and deals with it.
	InForce bool
	// Remote is the incarnation of the other region's directory that this one deals with, or zero if there has been
	// none.
	Remote uint64
	// SecondDirectoryMayRun says that a directory of either region was replaced, and that nobody has seen its machines stop.
	SecondDirectoryMayRun bool
}

// SetFoundings names the source of that.
func (s *Service) SetFoundings(foundings func() Foundings) { s.foundings = foundings }

// TakingOffice reports whether this node has only just begun to lead the directory, and cannot yet speak for it.
func (s *Service) TakingOffice() bool {
	st := s.controller
	return st != nil && s.m.Now().Sub(st.began) < remoteWait && !s.foundings().Speaks
}

// remoteFounding is what the other region's leader said of itself, with the edition of its cluster map that this
// controller has.
type remoteFounding struct {
	incarnation                   uint64
	speaks, secondDirectoryMayRun bool
}

func (st *controller) describeFounding(e *directorypb.Exchange) {
	f := st.foundings()
	e.Founding = st.Restart().Nonce
	e.Speaks = f.Speaks && st.published
	e.SecondDirectoryMayRun = f.SecondDirectoryMayRun
}

func (st *controller) dealsWith(incarnation uint64) bool {
	named := st.foundings().Remote
	return named == 0 || named == incarnation
}

// remoteSpeaks reports whether the other region's cluster map, as this controller has it, is from the directory that
// speaks for that region.
func (st *controller) remoteSpeaks() bool {
	return st.link.founding.speaks && st.dealsWith(st.link.founding.incarnation)
}

// cannotEndSecrets returns why a secret that this directory ends may still be honoured in its region's name, or nil.
func (st *controller) cannotEndSecrets() error {
	f, region := st.foundings(), st.m.Self().Site.Region()
	switch {
	case !f.Speaks:
		return errors.New("the other region has not confirmed that this directory speaks for its region; mend the link, or run `homeport recover`")
	case f.SecondDirectoryMayRun:
	case st.link.founding.secondDirectoryMayRun && st.remoteSpeaks():
		region = region.Other()
	default:
		return nil
	}
	return fmt.Errorf("a region was started again on other machines, and its former ones may still honour old secrets; "+
		"power those off, and run `homeport recover` or `homeport vouch replaced --region %s`", region.Name())
}
