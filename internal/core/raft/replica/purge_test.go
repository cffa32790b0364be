package replica

import (
	"errors"
	"io/fs"
	"testing"

	"tidewell.dev/homeport/internal/core/storage/durable"
)

// Its group may have gone back to before the deletion. The successor then logs the same documents, and comes to the same ticket.
func TestAnErasedReplicaLeavesNoRecordOfItsPurge(t *testing.T) {
	for name, erase := range map[string]func(*eraser){
		"its keys stay": func(er *eraser) { er.erase("a test") },
		"its keys go":   func(er *eraser) { er.eraseKeysToo("a test", nil) },
	} {
		t.Run(name, func(t *testing.T) {
			c := running(t, 3, 1)
			g := c.node("b").lists[0].group
			disk, ticket := g.host.folder.FS, g.purger.ticketPath()
			err := errors.Join(durable.MakeFolder(disk, g.host.folder.Path(purgedFolder)), durable.WriteFile(disk, ticket, []byte("ticket")))
			if err != nil {
				t.Fatal(err)
			}
			erase(&g.eraser)
			c.write(1)
			c.settle()
			if _, err := c.node("b").copyOfDisk().Stat(ticket); !errors.Is(err, fs.ErrNotExist) {
				t.Errorf("after a loss of power, looking for the ticket gives %v", err)
			}
		})
	}
}
