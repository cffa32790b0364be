package simulation

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestDamageSparesALastCopyButDoesNotBringBackOneThatTheSystemDestroyed(t *testing.T) {
	const record, path = "~~abcdefghijkl", storeDir + "/1.seg"
	damaged, sound := &process{disk: newDisk()}, &process{disk: newDisk()}
	f := &fault{run: drawRun(firstDamagingSeed, slog.DiscardHandler), rand: rand.New(rand.NewPCG(1, 1)), region: pb.East}
	f.nodes[pb.East], f.nodes[pb.West], f.regionLost = []*process{damaged}, []*process{sound}, pb.East
	store := func(p *process, text string) {
		folderErr := p.disk.files.MkdirAll(storeDir, 0o755)
		file, err := p.disk.files.Create(path)
		if err == nil {
			_, err = file.Write([]byte(text))
		}
		if err = errors.Join(folderErr, err); err != nil {
			t.Fatal(err)
		}
	}
	newHarm := func() *harm { return &harm{records: map[string][]*process{}} }

	store(damaged, record)
	if f.flipRecords(newHarm()); string(damaged.contents(path)) != record {
		t.Fatal("the only copy of a record was damaged")
	}

	h := newHarm()
	store(sound, record)
	f.flipRecords(h)
	store(sound, "a bad repair")
	if f.flipRecords(h); string(damaged.contents(path)) == record {
		t.Fatal("a later fault mended a record whose last sound copy the system had destroyed")
	}
}
