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

	"tidewell.dev/homeport/internal/operate/archive/folder"
	"tidewell.dev/homeport/internal/operate/archive/past"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "of TestEveryTimeIsRestoredWholeOrRefusedForCause")
	seeds     = flag.Uint64("seeds", 6, "how many seeds it tries")
)

// excuse is a stretch of time that the manual lets the archive refuse.
type excuse struct{ from, to time.Time }

// day is one seed's run: tenants change in every way, while the archive is stopped, outrun and damaged.
type day struct {
	*model
	stop    func()
	excuses []excuse
}

// A generation lasts about so long.
const shortPeriod = 20 * time.Second

func TestEveryTimeIsRestoredWholeOrRefusedForCause(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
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

// change adds changes of indexes and homes to the model's work.
func (d *day) change(lasting time.Duration) {
	for end := time.Now().Add(lasting); time.Now().Before(end); {
		d.work(500*time.Millisecond, shops...)
		t := &pb.Tenant{Name: shops[d.random.IntN(len(shops))], Home: pb.East + pb.Region(d.random.IntN(2))}
		x := &pb.Index{Name: fmt.Sprint("x", d.random.IntN(3))}
		if d.random.IntN(2) == 0 {
			x.Fields = []string{fmt.Sprint("/f", d.random.IntN(3))}
		}
		t.Indexes = []*pb.Index{x}
		if kind := d.random.IntN(6); kind < 2 && d.now[t.Name] != nil {
			kinds := []string{pb.ChangeIndex, pb.ChangeHomes}
			d.happen(&pb.Change{Kind: kinds[kind], Tenant: t.Name, Tenants: []*pb.Tenant{t}})
		}
	}
}

func (d *day) fault() {
	switch d.random.IntN(6) {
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
	got, refusal := d.restore(at)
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
	covers := func(e excuse) bool { return !at.Before(e.from) && !at.After(e.to) }
	erases := func(write happening) bool {
		deletedBefore := func(h happening) bool { return write.isDeletedBy(h) && write.at <= h.at && h.at < at.UnixMilli() }
		return write.Tenant == name && write.at <= at.UnixMilli() && !slices.ContainsFunc(d.log, deletedBefore)
	}
	return time.Since(at) > d.keep*6/7 || slices.ContainsFunc(d.excuses, covers) || slices.ContainsFunc(d.erased, erases)
}
