package replica

import (
	"fmt"
	"path/filepath"

	"tidewell.dev/homeport/internal/core/storage/durable"
)

// preservedFolder has the files that PreserveLog writes. No node reads or deletes them.
const preservedFolder = "copies/unsent"

// PreserveLog copies each proposal of the group that is intact anywhere in this node's log to a file, as a varint
// length and its bytes, and makes that durable. It does nothing if the group has a file of that name already. It is for
// StateMachine.Load and Apply, and blocks.
func (g *Group) PreserveLog(name string) error {
	fs, path := g.host.folder.FS, g.host.folder.Path(fmt.Sprintf("%s/%d-%s", preservedFolder, g.id, name))
	defer g.host.noteIfKept(path)
	if _, err := fs.Stat(path); err == nil {
		return durable.SyncFolder(fs, filepath.Dir(path)) // An earlier process may have died just after the rename.
	}
	file := &fieldFile{fs: fs, path: path}
	file.create()
	for proposal := range g.host.logs.EveryProposal(g.id.inLog()) {
		file.add(proposal)
	}
	return file.finish(nil)
}
