package replica

// Only a leader acknowledges writes. So a replica that is found to have diverged has writes of its own only if it has
// led since it was last like a leader. Its log's head says that it has not, for as long as FollowedIn is its term.
//
// A candidate's vote for itself is durable before it can lead, and ends that. So does any change of term that this file
// is not told of: one that follows damage to the log, or one made by a binary that does not know the field.

func (ck *checker) onlyFollowed() bool { return ck.term() != 0 && ck.log.head.FollowedIn == ck.term() }

// noteFollowing is for when the replica is found to be like its present leader.
func (ck *checker) noteFollowing() {
	if !ck.onlyFollowed() {
		ck.log.head.FollowedIn = ck.term()
		ck.syncHead()
	}
}

// noteVote comes before the head takes a term and a vote from Raft.
func (ck *checker) noteVote(term, vote uint64) {
	head := ck.log.head
	switch {
	case term == head.Term && vote == head.Vote:
	case ck.onlyFollowed() && vote != raftID(ck.host.name):
		head.FollowedIn = term
	default:
		head.FollowedIn = 0
	}
}
