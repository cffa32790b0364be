package router

import (
	"tidewell.dev/homeport/internal/core/call"
	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// asker is a node that has passed a read on, and the line that it came by.
type asker struct {
	line *line
	peer machine.Peer
}

// leastPassedBytes has room for two of the largest commits.
const leastPassedBytes = 64 << 20

// receive starts a job that another node has passed on, from either region. That node has charged the caller, but
// twenty nodes can each send their whole share to the one that leads a shard. So it is charged again here.
func (d *dispatcher) receive(j *job) {
	request := j.GetRequest()
	if request == nil || j.isOrder() { // Only an admin can cause these.
		d.advance(j)
		return
	}
	held := quota.Holding{Account: j.account, Bytes: quota.Weight(request, j.size)}
	if request.Writes() {
		held.Account = j.account.ForWrite(j.size)
	}
	if request.MayAskEveryShard() {
		held.Bytes = 0 // The node where it entered holds memory for all the shards' answers.
	}
	if !d.passedMemory.Reserve(held) {
		if j.isLargeWrite() {
			d.decline(j, d.errNoMemory().Response()) // It waits at its sender, which already holds memory for it.
		} else {
			d.refuse(j, d.errNoMemory()) // A quota account that has no room even for a small request is flooding.
		}
		return
	}
	reply, changes := j.reply, j.changes()
	j.reply = func(a *routerpb.Answer) {
		if changes {
			d.passedMemory.Release(held)
			reply(a)
		} else {
			d.answerRead(passedRead{j.asker, held, j.began, j.deadline, reply, j.report}, a)
		}
	}
	d.inTurn(j, d.advance)
}

// passedRead is what is kept of another node's read until its answer has left.
type passedRead struct {
	asker
	held            quota.Holding
	began, deadline machine.Instant
	reply           func(*routerpb.Answer)
	report          reporter
}

// answerRead sends another node the answer to its read, in the quota account's turn, and gives back the job's memory once it has left.
// An answer that would have to wait, and that its quota account has no memory for, is replaced by a refusal.
func (d *dispatcher) answerRead(read passedRead, a *routerpb.Answer) {
	size, held := a.SizeVT(), read.held
	line, unstall := read.line.ForAnswer(size), func() {}
	if more := (quota.Holding{Account: held.Account, Bytes: size - held.Bytes}); more.Bytes > 0 && !line.HasRoom(read.peer) {
		if d.passedMemory.Reserve(more) {
			held.Bytes, unstall = size, d.reads.holdReads(flow{read.asker, held.Account}, size)
		} else {
			line, a = read.line, &routerpb.Answer{Response: d.errNoMemory().Response()}
		}
	}
	left := func() {
		d.passedMemory.Release(held)
		unstall()
	}
	if line != read.line && read.report != nil {
		d.sendLarge(read, line, a, left)
		return
	}
	line.Await(read.peer, held.Account, call.By(read.deadline), func(room bool) {
		if room {
			read.reply(a)
		}
		left()
	})
}

func errLinkFull() *pb.Response {
	return pb.Errorf(pb.Code_CODE_OVERLOADED,
		"more pages wait to cross the link than it can carry; ask for fewer, or read in the other region").Response()
}

func (d *dispatcher) errNoMemory() *pb.Error {
	return pb.Errorf(pb.Code_CODE_OVERLOADED, "node %s holds as much for this tenant and token as it can; wait a second and send less", d.m.Self().Name)
}
