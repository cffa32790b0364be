package machine

// Stage is a part of the time that a write takes at its shard's leader. All but the last follow one another.
type Stage uint8

// The first two are timed for each write, and the others for each Raft entry or sync, which holds several.
const (
	// StageIntake is a client's write waiting for the loop.
	StageIntake Stage = iota
	// StageAdmission lasts until it is proposed, and includes compressing it.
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
	// StageSync is one sync of the Raft log, on any replica, until the loop knows. It is a part of replication.
	StageSync

	// Stages is how many there are.
	Stages
)

func (s Stage) String() string {
	return [Stages]string{"intake", "admission", "round", "replication", "apply_queue", "apply", "answer", "sync"}[s]
}
