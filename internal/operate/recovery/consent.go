package recovery

import (
	"maps"
	"slices"
)

// consent is a plan that the operator has agreed to, and the cluster that they spoke of. Their word was for the disks
// that the nodes had then:
//
//  1. The operator agrees that East's disks are current, and East goes on, and writes.
//  2. East is started on copies of those disks, and waits again.
//  3. To repeat the word would be false, and would lose the writes of step 1 unannounced.
//
// A group that comes back on other disks begins a new history. But a word can make it begin one too, on the same disks.
// So a new history ends the consent, unless a word has been given and no process has started since the question.
type consent struct {
	Plan
	// histories has the first that each group was seen in.
	histories map[group]string
	// bootIDs are those of the processes that ran at the question.
	bootIDs []uint64
	// mayHaveRestarted says that a status has since come from some other process, or from one that does not tell.
	mayHaveRestarted bool
	// wordGiven says that the run has given a step.
	wordGiven bool
}

func newConsent(plan Plan, statuses Statuses) *consent {
	return &consent{Plan: plan, histories: statuses.histories(), bootIDs: statuses.bootIDs()}
}

// covers takes in the latest statuses, and reports whether they are still of the disks that the operator spoke of.
func (c *consent) covers(statuses Statuses) bool {
	for _, id := range statuses.bootIDs() {
		if id == 0 || !slices.Contains(c.bootIDs, id) {
			c.mayHaveRestarted = true
		}
	}
	now, changed := statuses.histories(), false
	for group, first := range c.histories {
		changed = changed || now[group] != "" && now[group] != first
	}
	maps.Copy(now, c.histories)
	c.histories = now
	return !changed || c.wordGiven && !c.mayHaveRestarted
}

// bootIDs has one for each process that reported, and a zero if some do not tell theirs, as those of 0.3.0 do not.
func (s Statuses) bootIDs() (ids []uint64) {
	for _, region := range s.answering() {
		ids = append(ids, s[region].BootIds...)
		if len(s[region].BootIds) == 0 {
			ids = append(ids, 0)
		}
	}
	return ids
}
