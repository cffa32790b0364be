package router

import (
	"time"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A job notes where its time goes. If its request is traced, or turns out slow, the notes go back with the answer, and
// the node that the request entered at makes spans and a log line of them. So the core sends nothing of its own, and
// no two machines' calendars are compared.

// stage is what a job is doing or waiting for. docs/operations/tracing.md lists them.
type stage uint8

const (
	stageRead stage = iota
	stageAdmission
	stageCommit
	stageRelay
	stageCrossing
	stageDelivery
	stageToken
	stageTakeover
	stageShard
)

var stageNames = [...]string{
	stageRead: "read", stageAdmission: "admission", stageCommit: "commit",
	stageRelay: "relay", stageCrossing: "crossing",
	stageDelivery: "wait for both regions", stageToken: "wait for token",
	stageTakeover: pb.StageTakeover, stageShard: "wait for shard",
}

const (
	// notableStage is the shortest that an untraced job keeps. A usual job therefore allocates nothing.
	notableStage = limits.SlowRequest / 10
	// mostStages bounds a job that goes round in circles. Each further stage takes the last one's place.
	mostStages = 32
)

// timeline is the stages of a job.
type timeline struct {
	traced  bool
	current stage
	since   machine.Instant
	past    []*pb.Stage
}

// waitFor returns the stage of a job that is held back for some reason, which may be nil.
func waitFor(reason *pb.Error) stage {
	if code := reason.GetCode(); code == pb.Code_CODE_FENCED || code == pb.Code_CODE_OWNER_UNREACHABLE {
		return stageTakeover
	}
	return stageShard
}

func (j *job) beginTimeline() {
	j.timeline = timeline{traced: j.GetRequest().GetTraceparent() != "", since: j.began}
	if j.changes() {
		j.timeline.current = stageAdmission
	}
}

// enter ends the job's stage, unless it is in that one already.
func (d *dispatcher) enter(j *job, next stage) {
	if j.timeline.current != next {
		j.endStage(d.m.Now(), nil)
		j.timeline.current = next
	}
}

func (j *job) endStage(now machine.Instant, elsewhere *pb.Timeline) {
	t := &j.timeline
	if took := now.Sub(t.since); t.traced || took >= notableStage {
		t.past = append(t.past[:min(len(t.past), mostStages-1)], &pb.Stage{
			Name: stageNames[t.current], StartUs: micros(t.since.Sub(j.began)), TookUs: micros(took),
			Elsewhere: elsewhere,
		})
	}
	t.since = now
}

// endTimeline gives a response the job's timeline, if anybody will want it, in place of any other node's.
func (d *dispatcher) endTimeline(j *job, response *pb.Response) {
	if response == nil || j.GetRequest() == nil {
		return
	}
	elsewhere := response.Timeline
	if elsewhere != nil {
		response.Timeline = nil
	}
	now := d.m.Now()
	took := now.Sub(j.began)
	// The asker may find the request slow though this part of it is not.
	wanted := j.timeline.traced || took >= limits.SlowRequest/2+j.GetRequest().ExpectedWait()
	if !wanted || j.source != client && !d.sharesTimelines() {
		return
	}
	if current := j.timeline.current; current != stageRelay && current != stageCrossing {
		elsewhere = nil // It came with an earlier attempt's refusal.
	}
	j.endStage(now, elsewhere)
	response.Timeline = &pb.Timeline{Node: d.m.Self().Name, TookUs: micros(took), Stages: j.timeline.past}
}

// sharesTimelines reports whether every node of the cluster knows of them.
func (d *dispatcher) sharesTimelines() bool { return d.directory.Level() >= release.Rolling }

func micros(d time.Duration) uint64 { return uint64(d.Microseconds()) }
