package replica

import (
	"bufio"
	"errors"
	"fmt"
	"path/filepath"

	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// preservedFolder has the files that PreserveLog writes. No node reads or deletes them.
const preservedFolder = "copies/unsent"

// PreserveLog copies each proposal of the group that is intact anywhere in this node's log to a file, as a varint length and
// its bytes, and makes that durable. It does nothing if the group has a file of that name already.
// It is for StateMachine.Load and Apply, and blocks.
func (g *Group) PreserveLog(name string) error {
	err := g.preserve(name, func(add func([]byte)) error {
		logs := g.host.logs
		files := &logStore{fs: logs.fs, dir: logs.dir, secret: logs.secret} // The list of segments belongs to the loop.
		for proposal := range files.everyProposal(g.id) {
			add(proposal)
		}
		return nil
	})
	if err == nil {
		g.eraser.preserved.Store(&name)
	}
	return err
}

func (er *eraser) lastPreserved() string {
	if name := er.preserved.Load(); name != nil {
		return *name
	}
	return ""
}

// preservePause is how long a replica that could not preserve its keys waits before it tries again.
const preservePause = 600 * second

// leave erases a replica that has moved away, given the name under which its leader last preserved its log.
//
// If this replica has not done the same, the group has gone on without some entry while this node was away, and did not ask
// it once it had been replaced. Its keys may have the only sound copy. So it first preserves them and its log, and stays if it cannot.
func (er *eraser) leave(name string) {
	if name == "" || name == er.lastPreserved() {
		er.eraseKeysToo("it has moved away")
		return
	}
	if er.busy() || er.erasing || er.snapshotter.installing || er.host.now < er.preserveAt {
		return
	}
	er.occupy(er.host.m.Go, func() error {
		if err := er.preserve(name+".keys", er.everyPair); err != nil {
			return err
		}
		return er.PreserveLog(name)
	}, func(err error) {
		if err != nil {
			er.logger().Error("could not preserve a replica that has moved away; keeping it", "error", err)
			er.preserveAt = er.host.now + preservePause
		}
	})
}

// everyPair adds each key whose value can be read, and then that value.
func (er *eraser) everyPair(add func([]byte)) error {
	return storage.ScanPastDamage(er.keys, er.id.Prefix(), er.id.prefixEnd(), func(key, value []byte, damage *engine.Damage) bool {
		if damage == nil {
			add(key)
			add(value)
		}
		return true
	})
}

// preserve writes a durable file of whatever fill adds, each after its length, unless the group has a file of that name. It blocks.
func (g *Group) preserve(name string, fill func(add func([]byte)) error) error {
	fs, path := g.host.folder.fs, g.host.folder.path(fmt.Sprintf("%s/%d-%s", preservedFolder, g.id, name))
	if _, err := fs.Stat(path); err == nil {
		return durable.SyncFolder(fs, filepath.Dir(path)) // An earlier process may have died just after the rename.
	}
	if err := durable.MakeFolder(fs, filepath.Dir(path)); err != nil {
		return err
	}
	file, err := fs.Create(path + ".new")
	if err != nil {
		return err
	}
	w := bufio.NewWriter(file)
	err = fill(func(field []byte) { _, _ = w.Write(appendBytesField(nil, field)) }) // Flush reports the error.
	if err := errors.Join(err, w.Flush(), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, fs.Remove(path+".new"))
	}
	return durable.Switch(fs, path)
}
