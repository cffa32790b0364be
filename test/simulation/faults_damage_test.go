package simulation

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestDamageSparesALastCopyButDoesNotBringBackOneThatTheSystemDestroyed(t *testing.T) {
	const record, path = "~~abcdefghijkl", storeDir + "/1.seg"
	damaged, sound := &process{disk: newDisk()}, &process{disk: newDisk()}
	f := &fault{run: drawRun(firstDamagingSeed, slog.DiscardHandler), rand: rand.New(rand.NewPCG(1, 1)), region: pb.East}
	f.nodes[pb.East], f.nodes[pb.West], f.regionLost = []*process{damaged}, []*process{sound}, pb.East
	store := func(p *process, text string) { writeFile(t, p, path, text) }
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

func TestALossOfDisksTakesBackOnlyTheDamageThatItWouldMakeFinal(t *testing.T) {
	const record, path = "~~abcdefghijkl", storeDir + "/1.seg"
	for name, c := range map[string]struct {
		inOtherRegion, inOwnLog string
		takenBack               bool
	}{
		"the lost disks had the last sound copy": {record, "", true},
		"the only other is in a log":             {record, record, false},
		"the system had destroyed the last":      {"a bad repair", "", false},
	} {
		t.Run(name, func(t *testing.T) {
			damaged, other := &process{disk: newDisk()}, &process{disk: newDisk()}
			f := &fault{run: drawRun(firstDamagingSeed, slog.DiscardHandler), rand: rand.New(rand.NewPCG(1, 1)), region: pb.East}
			f.nodes[pb.East], f.nodes[pb.West] = []*process{damaged}, []*process{other}
			writeFile(t, damaged, path, record)
			f.flipRecords(f.mayHarm())
			writeFile(t, damaged, logDir+"/1.log", c.inOwnLog)
			writeFile(t, other, path, c.inOtherRegion)

			f.region = pb.West
			if f.swapDisksSparingRecords(true); (string(damaged.contents(path)) == record) != c.takenBack {
				t.Fatalf("the record is now %q", damaged.contents(path))
			}
		})
	}
}

func TestANodeIsRestartedOnlyIfItsLogHasTheLastSoundCopy(t *testing.T) {
	const record, path = "~~abcdefghijkl", storeDir + "/1.seg"
	for name, c := range map[string]struct {
		inOwnLog, inOtherLog, inOtherStore string
		down, restarted, takenBack         bool
	}{
		"its log has the last":     {inOwnLog: record, restarted: true},
		"only logs have it":        {inOwnLog: record, inOtherLog: record, restarted: true},
		"it is down already":       {inOwnLog: record, down: true},
		"another store has it":     {inOwnLog: record, inOtherStore: record},
		"only another log has it":  {inOtherLog: record},
		"nothing has a sound copy": {takenBack: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := &fault{run: drawRun(firstDamagingSeed, slog.DiscardHandler), rand: rand.New(rand.NewPCG(1, 1)), region: pb.East}
			damaged, other := f.nodes[pb.East][0], f.nodes[pb.West][0]
			f.regionLost, other.machine = pb.East, f.world.Start(other.name, other.peer, 0)
			if !c.down {
				damaged.machine = f.world.Start(damaged.name, damaged.peer, 0)
			}
			writeFile(t, damaged, path, record)
			writeFile(t, damaged, logDir+"/1.log", c.inOwnLog)
			writeFile(t, other, path, c.inOtherStore)
			writeFile(t, other, logDir+"/1.log", c.inOtherLog)

			f.flipRecords(f.mayHarm())
			if (damaged.kills > 0) != c.restarted || other.kills > 0 || f.active != damaged.kills {
				t.Errorf("the damaged node was killed %d times and the other %d, and %d starts are due", damaged.kills, other.kills, f.active)
			}
			if (string(damaged.contents(path)) == record) != c.takenBack {
				t.Errorf("the record is now %q", damaged.contents(path))
			}
		})
	}
}

func writeFile(t *testing.T, p *process, path, text string) {
	t.Helper()
	folderErr := p.disk.files.MkdirAll(filepath.Dir(path), 0o755)
	file, err := p.disk.files.Create(path)
	if err == nil {
		_, err = file.Write([]byte(text))
	}
	if err = errors.Join(folderErr, err); err != nil {
		t.Fatal(err)
	}
}

// Seed 1021010250.
func TestDamageSparesTheLastCopyOfADocumentThatAnAddMade(t *testing.T) {
	const rest, path = `,"state":"open","batch":{"pad":"~~abcdefghijkl"}}`, storeDir + "/1.seg"
	const earlier, made = `{"n":1` + rest, `{"n":2` + rest
	for elsewhere, takenBack := range map[string]bool{earlier: true, made: false} {
		damaged, other := &process{disk: newDisk()}, &process{disk: newDisk()}
		f := &fault{run: drawRun(firstDamagingSeed, slog.DiscardHandler), rand: rand.New(rand.NewPCG(1, 1)), region: pb.East}
		f.nodes[pb.East], f.nodes[pb.West], f.regionLost = []*process{damaged}, []*process{other}, pb.East
		writeFile(t, damaged, path, made)
		writeFile(t, other, path, elsewhere)
		if f.flipRecords(f.mayHarm()); (string(damaged.contents(path)) == made) != takenBack {
			t.Errorf("beside %s, the document is now %q", elsewhere, damaged.contents(path))
		}
	}
}

// Seed 1061003835.
func TestARuinSparesTheLastCopyOfAnAuditRecord(t *testing.T) {
	const path = storeDir + "/1.seg"
	record, _ := (&pb.AuditRecord{UnixMs: 1_700_000_000_000, Actor: "simulation", Action: "set_quota", Detail: "shop"}).MarshalVT()
	for elsewhere, takenBack := range map[string]bool{"nothing": true, string(record): false} {
		ruined, other := &process{disk: newDisk()}, &process{disk: newDisk()}
		f := &fault{run: drawRun(firstDamagingSeed, slog.DiscardHandler), region: pb.East}
		f.nodes[pb.East], f.regionLost = []*process{ruined, other}, pb.East
		writeFile(t, ruined, path, string(make([]byte, len(record))))
		writeFile(t, other, path, elsewhere)
		if f.spareLastAuditRecords(ruined, path, record); (string(ruined.contents(path)) == string(record)) != takenBack {
			t.Errorf("beside %q, the record is now %q", elsewhere, ruined.contents(path))
		}
	}
}
