package follow

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tidewell.dev/homeport/internal/operate/archive"
	"tidewell.dev/homeport/internal/operate/archive/folder"
	"tidewell.dev/homeport/internal/operate/archive/past"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "of TestEveryTimeIsRestoredWholeOrRefusedForCause")
	seeds     = flag.Uint64("seeds", 6, "how many seeds it tries")
)

// keptSeeds have failed. In 1053, a stranded tenant is replayed after another of its name has been deleted. In 5203,
// the oldest copy is damaged, and the writes after it overlap the next.
var keptSeeds = []uint64{1053, 5203}

// excuse is a stretch of time that the manual lets the archive refuse.
type excuse struct{ from, to time.Time }

// day is one seed's run: tenants change in every way, through cuts, takeovers and replays, while the archive is
// stopped, outrun and damaged.
type day struct {
	*model
	stop    func()
	excuses []excuse
}

// A generation lasts about so long.
const shortPeriod = 20 * time.Second

func TestEveryTimeIsRestoredWholeOrRefusedForCause(t *testing.T) {
	tried := slices.Clone(keptSeeds)
	for i := range *seeds {
		tried = append(tried, *firstSeed+i)
	}
	for _, seed := range tried {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			story(t, func(m *model) {
				m.random, m.keep = rand.New(rand.NewPCG(seed, 73)), generationsKept*shortPeriod
				m.erases, m.interrupts = true, seed%2 == 0
				d := &day{model: m}
				d.change(3 * time.Second)
				d.stop = m.follow()
				began := time.Now()
				for range 8 {
					d.change(time.Duration(3+m.random.IntN(25)) * time.Second)
					d.fault()
				}
				d.change(10 * time.Second)
				ended := time.Now()
				d.stop()
				for at := range m.between(began, ended, 40) {
					d.judge(at)
				}
				d.judgeHistory()
			})
		})
	}
}

// change adds changes of indexes, moves and replays to the model's work.
func (d *day) change(lasting time.Duration) {
	for end := time.Now().Add(lasting); time.Now().Before(end); {
		d.work(500*time.Millisecond, shops...)
		name := shops[d.random.IntN(len(shops))]
		x := &pb.Index{Name: fmt.Sprint("x", d.random.IntN(3))}
		if d.random.IntN(2) == 0 {
			x.Fields = []string{fmt.Sprint("/f", d.random.IntN(3))}
		}
		switch kind := d.random.IntN(6); {
		case d.now[name] == nil:
		case kind == 0:
			changed := &pb.Tenant{Name: name, Indexes: []*pb.Index{x}}
			d.happen(&pb.Change{Kind: pb.ChangeIndex, Tenant: name, Tenants: []*pb.Tenant{changed}})
		case kind == 1:
			d.move(name, pb.East+pb.Region(d.random.IntN(2)))
		}
		for len(d.ledger) > 0 && d.random.IntN(3) > 0 {
			d.replay()
		}
	}
}

// cutFor ends with a takeover, or else a heal. The archive may be stopped or damaged meanwhile.
func (d *day) cutFor(lasting time.Duration, end func()) {
	d.cutLink()
	began := time.Now()
	d.change(lasting)
	switch d.random.IntN(4) {
	case 0:
		d.pause(false)
	case 1:
		d.spoilAFile()
	}
	end()
	for i, e := range d.excuses { // The copy that ends one waits through a cut.
		if e.to.After(began) {
			d.excuses[i].to = e.to.Add(time.Since(began))
		}
	}
}

func (d *day) fault() {
	switch d.random.IntN(8) {
	case 4, 5:
		d.cutFor(time.Duration(1+d.random.IntN(15))*time.Second, d.takeOver)
	case 6:
		d.cutFor(time.Duration(1+d.random.IntN(30))*time.Second, d.heal)
	case 0:
		d.pause(false)
	case 1:
		d.pause(true)
	case 2:
		d.spoilAFile()
	case 3:
		d.overstate(time.Duration(d.random.IntN(100)) * time.Second)
		d.change(3 * time.Second)
		d.overstate(0)
	}
}

func (d *day) overstate(by time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.overstated = by
}

func (d *day) pause(outrun bool) {
	d.stop()
	stopped := time.Now()
	d.change(time.Duration(d.random.IntN(60)) * time.Second)
	if outrun {
		d.trim()
	}
	d.stop = d.follow()
	if outrun {
		d.excuses = append(d.excuses, excuse{stopped.Add(-2 * time.Second), time.Now()})
	}
}

// spoilAFile excuses the times from the file before it until a copy that begins after the fault is whole.
func (d *day) spoilAFile() {
	synctest.Wait()
	files := d.files()
	name := files[d.random.IntN(len(files))]
	file, err := folder.Describe(d.dir, name)
	if err != nil {
		return
	}
	from := time.UnixMilli(file.Started)
	for _, other := range files {
		before, err := folder.Describe(d.dir, other)
		if err == nil && other.Generation == name.Generation && other.Number == file.After && before.Through() != 0 {
			from = time.UnixMilli(before.Through())
		}
	}
	to := time.Now().Add(2 * shortPeriod)
	if newest := files[len(files)-1].Generation; name.Generation+1 < newest {
		next, _ := folder.Newest(d.dir, slices.DeleteFunc(files, func(n folder.Name) bool {
			return n.Generation != name.Generation+1
		}))
		if next != nil && next.Copied != 0 {
			to = time.UnixMilli(next.Copied)
		}
	}
	ways := slices.Sorted(maps.Keys(spoil))
	spoil[ways[d.random.IntN(len(ways))]](d.path(name))
	d.excuses = append(d.excuses, excuse{from, to})
}

// judge demands each tenant as it was, unless its refusal has an excuse.
func (d *day) judge(at time.Time) {
	got, moment, refusal := d.restoreMoment(at)
	if refusal != nil && !errors.Is(refusal, past.ErrNotKept) {
		d.Fatalf("at %v: %v", at, refusal)
	}
	want := d.truth(at)
	for _, name := range shops {
		switch {
		case fmt.Sprint(got[name]) == fmt.Sprint(want[name]):
		case got[name] != nil || refusal == nil:
			d.Fatalf("at %v the archive has %s as\n%v, and not\n%v", at, name, got[name], want[name])
		case !d.excused(at, name):
			d.Fatalf("at %v the archive refuses %s without cause: %v", at, name, refusal)
		}
		if moment != nil {
			d.judgeReplays(at, name, moment.LaterReplays[name])
		}
	}
}

// judgeReplays demands the names of just those writes that were made by a time and replayed after it. The archive may
// lack a replay for the same causes as a time.
func (d *day) judgeReplays(at time.Time, name string, named []archive.Replay) {
	for _, h := range d.log {
		if h.Tenant != name || h.ReplayOf == "" {
			continue
		}
		lacked := h.FirstMadeUnixMs <= at.UnixMilli() && at.UnixMilli() < h.at
		isNamed := slices.ContainsFunc(named, func(r archive.Replay) bool { return r.Item == h.ReplayOf })
		switch {
		case isNamed && !lacked:
			d.Fatalf("at %v the archive names %v without cause", at, h.Change)
		case lacked && !isNamed && !d.lacks(time.UnixMilli(h.at)):
			d.Fatalf("at %v the archive does not name %v", at, h.Change)
		}
	}
}

// judgeHistory takes a tenant that is never deleted.
func (d *day) judgeHistory() {
	told, last := d.versions("acme", "k1"), 0
	for _, version := range told {
		var seq int
		if _, err := fmt.Sscanf(version, "%d=", &seq); err == nil && seq <= last {
			d.Fatalf("the history goes back: %q", told)
		}
		last = max(last, seq)
	}
}

func (d *day) excused(at time.Time, name string) bool {
	erases := func(write happening) bool {
		deletedBefore := func(h happening) bool { return write.isDeletedBy(h) && write.at <= h.at && h.at < at.UnixMilli() }
		return write.Tenant == name && write.at <= at.UnixMilli() && !slices.ContainsFunc(d.log, deletedBefore)
	}
	return time.Since(at) > d.keep*6/7 || d.lacks(at) || slices.ContainsFunc(d.erased, erases)
}

// lacks reports whether a gap or a spoiled file excuses a time.
func (d *day) lacks(at time.Time) bool {
	return slices.ContainsFunc(d.excuses, func(e excuse) bool { return !at.Before(e.from) && !at.After(e.to) })
}
