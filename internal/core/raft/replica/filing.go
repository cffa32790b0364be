package replica

import (
	"errors"
	"io/fs"
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
)

// A replica hands the writes that it has set aside (unfiled.go) to its leader, a batch at a time, and deletes each file
// once the leader has them all.

// filing is how far a replica has come with the files of its group. It starts over after a restart.
type filing struct {
	busy bool
	at   ticks // no sooner
	// The writes of one file have been filed up to an offset.
	path   string
	offset int64
	// failure is why a file could not be read, until it has been.
	failure error
}

// filed reports whether the group has all the writes that this node has set aside. If not, it takes the next step.
func (lm *logMender) filed(leader string) bool {
	h, f := lm.host, &lm.filing
	files := h.unfiled[lm.id]
	if len(files) == 0 || f.busy || h.now < f.at || leader == "" {
		return len(files) == 0
	}
	if f.path != files[0] {
		f.path, f.offset = files[0], 0
	}
	var writes []*replicapb.GivenUp
	var next int64
	path, offset := f.path, f.offset
	f.busy = true
	h.offLoop(func() (err error) {
		writes, next, err = readUnfiled(h.folder.FS, path, offset)
		if len(writes) > 0 {
			return nil
		} else if err == nil {
			err = h.folder.FS.Remove(path)
		}
		return err
	}, func(err error) {
		others := slices.DeleteFunc(slices.Clone(h.unfiled[lm.id]), func(other string) bool { return other == path })
		switch f.busy = false; {
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			lm.logger().Error("could not read writes that were set aside; see docs/runbooks/damaged-data.md", "file",
				path, "error", err)
			f.failure, f.at, h.unfiled[lm.id] = err, h.now+rereadAfter, append(others, path)
		case len(writes) == 0:
			f.failure, h.unfiled[lm.id] = nil, others
		default:
			f.busy = true
			lm.handOver(leader, writes, func(reply *replicapb.GapReply) {
				f.busy = false
				if reply.GetRescued() {
					f.offset = next
					lm.filed(leader)
				} else {
					f.at = h.now + second/2
				}
			})
		}
	})
	return false
}
