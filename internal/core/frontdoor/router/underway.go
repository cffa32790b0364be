package router

import (
	"time"

	"tidewell.dev/homeport/internal/core/call"
	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
)

// A node that passes a read on cannot know how long it should take: a page may need seconds on a narrow link, and a scan
// minutes. So it limits only how long it hears nothing. The node that has the read reports that it is under way, for as
// long as its answer waits for the link or is crossing it, or its scan is queued or being made. The reports end with that
// node, with the link, and when the question or the answer is lost. The asker then tries again.

const (
	// reportPeriod leaves several reports, and the link's round trip, within remoteTimeout.
	reportPeriod = 100 * time.Millisecond
	// linkWait is how long a read may wait behind other answers. Its own then has the time for its size.
	linkWait = 5 * time.Second
	// mostReported bounds the reads that wait for the link and are reported on, so that the reports cannot fill it.
	mostReported = 128
)

// wantsReports reports whether every node can be asked for them.
func (d *dispatcher) wantsReports() bool { return d.directory.Level() >= release.ReportsOnReads }

// readQuestion is a read that is put to another node.
type readQuestion struct {
	*routerpb.Question
	line *line
	to   machine.Peer
	// deadline is when to give up. A report moves it to a whole patience later.
	deadline machine.Instant
	patience time.Duration
	heard    func(report *routerpb.Answer)
}

// ask calls done once: with the answer, or with nil at the deadline.
func (q *readQuestion) ask(m machine.Machine, done func(*routerpb.Answer)) {
	until := func() machine.Instant { return q.deadline }
	takeReport := func(a *routerpb.Answer) bool {
		if a.UnderWay {
			q.deadline = max(q.deadline, m.Now().Add(q.patience))
			q.heard(a)
		}
		return a.UnderWay
	}
	q.line.AskWithReports(q.to, q.Question, until, takeReport, done)
}

// askInTurn is ask once the line has room for the quota account.
func (q *readQuestion) askInTurn(m machine.Machine, account quota.Account, done func(*routerpb.Answer)) {
	q.line.Await(q.to, account, call.By(q.deadline), func(room bool) {
		if room {
			q.ask(m, done)
		} else {
			done(nil)
		}
	})
}

// reporter tells the node that asked for a read that it is under way. It is nil if that node wants no reports.
type reporter func(*routerpb.Answer)

func reporterFor(q *routerpb.Question, answer func(*routerpb.Answer)) reporter {
	if !q.WantsReports {
		return nil
	}
	return answer
}

// tell sends a report, with the floor that the answer will have if that is known.
func (r reporter) tell(floor uint64) {
	if r != nil {
		r(&routerpb.Answer{UnderWay: true, Floor: floor})
	}
}

// keepAlive gives a job that is under way at another node the time to go on, and tells its own asker.
func (d *dispatcher) keepAlive(j *job) {
	if j.answered() || j.isScan() {
		return
	}
	longest := j.maxWait() + linkWait + limits.TimeForSize(limits.PageBytes)
	d.postpone(j, min(d.m.Now().Add(limits.ReadWait), j.began.Add(longest)))
	j.report.tell(0)
}

func (d *dispatcher) postpone(j *job, deadline machine.Instant) {
	if deadline > j.deadline {
		j.timeout.Cancel()
		j.deadline = deadline
		j.timeout = d.deadlines.At(deadline, func() { d.expire(j) })
	}
}

// reportWhile calls report in each period for as long as underWay holds, if the account is within its share of reports.
func (d *dispatcher) reportWhile(account quota.Account, underWay func() bool, report func()) {
	share, held := quota.Holding{Account: account, Bytes: 1}, false
	var check func()
	check = func() {
		if !underWay() {
			if held {
				d.reported.Release(share)
			}
			return
		}
		if held = held || d.reported.Reserve(share); held {
			report()
		}
		d.deadlines.At(d.m.Now().Add(reportPeriod), check)
	}
	d.deadlines.At(d.m.Now().Add(reportPeriod), check)
}

// reportHeld keeps alive a read of the other region's that is not made until earlier answers have left (readqueue.go).
func (d *dispatcher) reportHeld(j *job) {
	if j.report == nil || j.source != remoteRegion || j.reportedHeld {
		return
	}
	j.reportedHeld = true
	d.reportWhile(j.account, func() bool { return !j.answered() }, func() {
		switch now := d.m.Now(); {
		case d.reads.stalls[flow{j.asker, j.account}] == nil:
		case now.Sub(j.began) >= linkWait:
			d.respond(j, errLinkFull())
		default:
			d.postpone(j, now.Add(remoteTimeout))
			j.report.tell(0)
		}
	})
}

// sendLarge sends an answer by a line for large ones, and reports on it until it has arrived. It calls left once the
// answer is no longer held here.
func (d *dispatcher) sendLarge(read passedRead, large *line, a *routerpb.Answer, left func()) {
	size, floor := a.SizeVT(), a.Floor
	deadline, underWay := read.deadline, func() bool { return true }
	large.Await(read.peer, read.held.Account, func() machine.Instant { return deadline }, func(room bool) {
		if room {
			read.reply(a)
			arrived, due := large.Receipt(read.peer), d.m.Now().Add(max(limits.ReadWait, limits.TimeForSize(size)))
			underWay = func() bool { return !arrived() && d.m.Now() < due }
		} else {
			read.reply(&routerpb.Answer{Response: errLinkFull()})
			underWay = func() bool { return false }
		}
		a = nil
		left()
	})
	d.reportWhile(read.held.Account, func() bool { return underWay() }, func() {
		deadline = max(deadline, min(d.m.Now().Add(remoteTimeout), read.began.Add(linkWait)))
		read.report.tell(floor)
	})
}
