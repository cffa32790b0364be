package replica

import "fmt"

// Keys that have lost their index, or a page of it, cannot say all that they owe (unfiled.go). Their segments are
// searched for the values that have labels. What is left of other writes may be there too, so the segments are also
// copied before the keys are destroyed. See kept_files.go.

// unindexedInfix is in the name of each such copy, after its group. They are folders in unfiledFolder.
const unindexedInfix = "-unindexed-"

const (
	// divergedInfix takes its place, if the keys were copied because they differed from the group's (divergence.go).
	divergedInfix = unindexedInfix + "diverged-"
	// followerInfix takes its place, if those keys had no write of their own.
	followerInfix = divergedInfix + "follower-"
)

// indexInDoubt also holds while a scrub is yet to tell.
func (er *eraser) indexInDoubt() bool {
	keys := er.repairer.savedKeys()
	return keys.Unchecked() || keys.Damaged(nil)
}

func (er *eraser) indexDamaged() bool { return er.repairer.savedKeys().Damaged(nil) }

// searchLabels blocks.
func (er *eraser) searchLabels(yield func(key, value []byte)) error {
	return er.repairer.savedKeys().SearchLabels(yield)
}

// copyFiles returns the copy's folder, or nothing if there are no files. It blocks.
func (er *eraser) copyFiles(infix string) (string, error) {
	prefix := er.host.folder.Path(fmt.Sprintf("%s/%d%s", unfiledFolder, er.id, infix))
	return er.repairer.savedKeys().CopyFiles(prefix)
}
