package machine

import "time"

// Stage is a part of the time that a write takes at its shard's leader. All but the last follow one another.
type Stage uint8

// The stages.
const (
	// StageIntake is a client's write being compressed, and waiting for the loop.
	StageIntake Stage = iota
	// StageAdmission lasts until it is proposed.
	StageAdmission
	// StageRound is the wait for the next round of proposals.
	StageRound
	// StageReplication lasts until two of the three replicas have synced it, and the leader's loop knows.
	StageReplication
	// StageApplyQueue lasts until a worker begins to apply it.
	StageApplyQueue
	// StageApply is that worker's job.
	StageApply
	// StageAnswer is the job's result waiting for the loop, which answers.
	StageAnswer
	// StageSync is the part of replication before the leader's own log has it. The rest is the wait for a follower.
	StageSync

	// Stages is how many there are.
	Stages
)

func (s Stage) String() string {
	return [Stages]string{"intake", "admission", "round", "replication", "apply_queue", "apply", "answer", "sync"}[s]
}

// Timeline is how long one write took in each stage.
type Timeline [Stages]time.Duration

// Total is the write's whole time at its leader.
func (t *Timeline) Total() (sum time.Duration) {
	for _, took := range t[:StageSync] {
		sum += took
	}
	return sum
}
