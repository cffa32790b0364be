package follow

import (
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/operate/archive/folder"
	"tidewell.dev/homeport/internal/operate/archive/past"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// peak writes the files of the peak: 25,000 writes a second to 40,000 tenants, of which a few are far the busiest.
type peak struct {
	*recorder
	random *rand.Rand
	zipf   *rand.Zipf
	seqs   []uint64
	page   pageOfLines
	nowMs  int64
}

const peakTenants, peakWrites = 40_000, 25_000

func newPeak(b *testing.B) *peak {
	f := &Follower{Dir: b.TempDir(), Warn: func(warning string) { b.Error(warning) }}
	p := &peak{
		recorder: f.newRecorder(1, 0, nil, folder.Summary{Parts: make([]folder.Part, 1)}),
		random:   rand.New(rand.NewPCG(1, 2)), seqs: make([]uint64, peakTenants), nowMs: 4e12,
	}
	p.zipf = rand.NewZipf(p.random, 1.01, 1, peakTenants-1)
	var items []*pb.Change
	for i := range peakTenants {
		t := &pb.Tenant{Name: fmt.Sprint("shop-", i), Home: pb.East, FirstHome: pb.East, Epoch: 1}
		items = append(items, &pb.Change{Kind: pb.ChangeReset, Tenant: t.Name, Tenants: []*pb.Tenant{t}})
	}
	p.save(b, items)
	return p
}

func (p *peak) second() (items []*pb.Change) {
	for range peakWrites {
		tenant, order := p.zipf.Uint64(), []byte(`{"lines":[`)
		for range 8 {
			order = fmt.Appendf(order, `{"sku":"SKU-%06d","quantity":%d,"unit_cents":%d},`,
				p.random.IntN(1e6), p.random.IntN(100), p.random.IntN(1e4))
		}
		p.seqs[tenant]++
		items = append(items, &pb.Change{
			Kind: pb.ChangeWrite, Tenant: fmt.Sprint("shop-", tenant), Epoch: 1, Seq: p.seqs[tenant], UnixMs: p.nowMs,
			Token: fmt.Sprintf("%x%x", p.random.Uint64(), p.random.Uint64()), By: "shop",
			Ops: []*pb.Op{{Key: fmt.Sprint("order-", p.random.IntN(1500)), Value: append(order, `{}]}`...)}},
		})
	}
	return items
}

func (p *peak) save(b *testing.B, items []*pb.Change) {
	p.nowMs += 1000
	p.page.spell(&pb.ChangesResponse{Items: items, UnixMs: p.nowMs, Next: "next"}, &p.calendar, 0, nil)
	p.page.through = p.nowMs
	p.batch.add(0, &p.page)
	if err := p.write(p.batch); err != nil {
		b.Fatal(err)
	}
	p.batch.follow(p.batch.summary)
	if err := p.merge(b.Context()); err != nil {
		b.Fatal(err)
	}
}

// BenchmarkASecondOfThePeak includes merges. Run it for a multiple of 32 iterations.
func BenchmarkASecondOfThePeak(b *testing.B) {
	p := newPeak(b)
	for b.Loop() {
		b.StopTimer()
		items := p.second()
		b.StartTimer()
		p.save(b, items)
	}
}

// BenchmarkReadingATenant reads the busiest tenant, the hundredth and a quiet one from a minute and a half of the peak.
func BenchmarkReadingATenant(b *testing.B) {
	p := newPeak(b)
	for range 90 {
		p.save(b, p.second())
	}
	for _, tenant := range []int{0, 100, 20_000} {
		b.Run(fmt.Sprint(p.seqs[tenant], " writes"), func(b *testing.B) {
			for b.Loop() {
				a, _ := past.Open(p.Dir)
				moment, err := a.Backup(b.Context(), io.Discard, time.UnixMilli(p.nowMs), []string{fmt.Sprint("shop-", tenant)}, func(int) {})
				if err != nil || moment.Seqs[fmt.Sprint("shop-", tenant)] != p.seqs[tenant] || len(moment.LeftOut) > 0 {
					b.Fatal(moment, err)
				}
			}
		})
	}
}
