package api

import (
	"context"
	"time"

	"tidewell.dev/homeport/internal/core/quota"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// accounts is the time that payers have taken. There is an account for each thing that can be done about it.
type accounts struct {
	// reading is measured in the lanes. A payer that is overdrawn has its reads served apart.
	reading quota.Time
	// bulky is the part of reading that went on bulky answers. A payer that is overdrawn is expected to want more of
	// them. One whose reads were only slow is not: on a node that is short of processors, anybody's may be.
	bulky quota.Time
	// wasted is for padding, pings and requests that were refused at the door. A payer that is overdrawn is kept waiting.
	wasted quota.Time
	// These are for what the core does on this node and others, which cannot be timed from here. A payer that is
	// far overdrawn is refused at the door. There are two, so that a tenant whose writes are shed can still read.
	delegatedWrites, delegatedReads quota.Time
}

// The price of what cannot be timed.
const (
	// To receive and decode a request, which has been done by the time that it is refused at the door.
	batchedRefusalTime = 2 * time.Microsecond
	loneRefusalTime    = 30 * time.Microsecond
	refusedByteTime    = time.Nanosecond // for each byte of its weight
	// To receive bytes of a batch that are in none of its requests.
	paddingByteTime = 3 * time.Nanosecond
	// To answer a ping. A stream may bring usualPings in a crowdPeriod, which is twice what the Go client can send.
	// Each further one is priced far above its cost, so that a payer gets 200 of them a second.
	usualPings      = 8
	usualPingTime   = 30 * time.Microsecond
	surplusPingTime = time.Millisecond
	// To carry a request to the node that then sheds it.
	shedTime     = 20 * time.Microsecond
	shedByteTime = 5 * time.Nanosecond // for each byte of its weight

	routesTime = 10 * time.Microsecond
	surveyTime = 200 * time.Microsecond

	// bulkyByteTime is some twenty times what a bulky answer really takes. So a tenant that has had one
	// page of 4 MiB is overdrawn for a second, and its next ones are served apart.
	bulkyByteTime = 50 * time.Nanosecond

	// mostDelegatedOverdraft lets through a burst of 500 questions for the status, or of 4,000 writes that are shed.
	mostDelegatedOverdraft = 500 * time.Millisecond
)

func (a *accounts) delegated(p *pass) *quota.Time {
	if p.writes {
		return &a.delegatedWrites
	}
	return &a.delegatedReads
}

func (a *accounts) farOverdrawn(p *pass, now machine.Instant) bool {
	return a.delegated(p).Overdraft(p.held.Payer, now) > mostDelegatedOverdraft
}

// mayDelegate reports whether a payer may give the core more to do, and charges it for what is known beforehand.
func (a *accounts) mayDelegate(p *pass, now machine.Instant) bool {
	switch account := a.delegated(p); {
	case a.farOverdrawn(p, now):
		return false
	case p.request.GetRoutes() != nil:
		account.Charge(p.held.Payer, routesTime, now)
	case p.request.AsksEveryShard():
		account.Charge(p.held.Payer, surveyTime, now)
	}
	return true
}

// chargeRead leaves out a long page, which was served apart in any case.
func (a *accounts) chargeRead(p *pass, took time.Duration, now machine.Instant) {
	if !p.long {
		a.reading.Charge(p.held.Payer, took, now)
	}
}

// settle charges a payer for what the backend's response shows.
//
// A request that is shed frees its memory at once, for the next. So memory alone would let a flood of 3 MiB commits
// be carried to their leader, and decoded and shed there on the loop, as fast as the network goes.
func (a *accounts) settle(p *pass, response answer, now machine.Instant) {
	switch refusal := response.GetError(); {
	case response.size >= bulkyAnswer:
		a.chargeRead(p, time.Duration(response.size)*bulkyByteTime, now)
		a.bulky.Charge(p.held.Payer, time.Duration(response.size)*bulkyByteTime, now)
	case refusal.GetCode() == pb.Code_CODE_OVERLOADED && refusal != errNoTime && refusal != errNoMemory: // those are the lanes' own
		a.delegated(p).Charge(p.held.Payer, shedTime+time.Duration(p.held.Bytes)*shedByteTime, now)
	}
}

// refusalTime is the price of a refused request that had so many bytes on the wire.
func refusalTime(base time.Duration, request *pb.Request, encoded int) time.Duration {
	return base + time.Duration(quota.Weight(request, encoded))*refusedByteTime
}

// holdBack charges a payer for requests that were refused at the door, and waits out its overdraft. A caller
// who answers each refusal with another request would otherwise keep every processor busy with decoding.
func (a *accounts) holdBack(ctx context.Context, payer quota.Payer, wasted time.Duration, now machine.Instant) {
	a.wasted.Charge(payer, wasted, now)
	if overdraft := a.wasted.Overdraft(payer, now); overdraft > 0 {
		clock.Sleep(ctx, overdraft)
	}
}
