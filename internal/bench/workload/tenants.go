package workload

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"math"
	"math/rand/v2"
	"slices"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// TenantName names the tenant of a Zipf rank. The name includes a hash of everything that decides
// its data, so workloads with the same data set share one load, and others never meet.
func (w *Workload) TenantName(rank int) string {
	data := fmt.Append(nil, w.Seed, w.RecordsPerTenant, w.EastHomeShare, w.ValueBytes)
	if w.KeyBytes > 0 {
		data = fmt.Append(data, w.KeyBytes)
	}
	if len(w.Shapes) > 0 {
		data = fmt.Append(data, w.Shapes)
	}
	if rank >= w.Tenants {
		data = fmt.Append(data, " ", w.Records(rank))
		return fmt.Sprintf("large-%06x-%d", crc32.ChecksumIEEE(data)>>8, w.turn(rank))
	}
	return fmt.Sprintf("shop-%06x-%05d", crc32.ChecksumIEEE(data)>>8, rank)
}

// turn counts the large tenants from zero again, so that their data does not depend on how many others there are.
func (w *Workload) turn(rank int) int {
	if rank >= w.Tenants {
		return rank - w.Tenants
	}
	return rank
}

// ShapeNames are the shapes that orders can have. The first is the default.
var ShapeNames = []string{"wholesale", "storefront", "indented", "grid", "messages", "sealed"}

// Shape deals the shapes out to the ranks two at a time, since neighbouring ranks have different homes.
func (w *Workload) Shape(rank int) string {
	if len(w.Shapes) == 0 {
		return ShapeNames[0]
	}
	return w.Shapes[w.turn(rank)/2%len(w.Shapes)]
}

// Home deals the ranks out to the regions evenly, so that each gets its share of the busy tenants too.
func (w *Workload) Home(rank int) pb.Region {
	turn := float64(w.turn(rank))
	if math.Ceil((turn+1)*w.EastHomeShare) > math.Ceil(turn*w.EastHomeShare) {
		return pb.East
	}
	return pb.West
}

// Shares returns each tenant's share of a phase's traffic, and the phase's hot tenants. The large ones count as hot.
func (w *Workload) Shares(phase int) (shares []float64, hot map[int]bool) {
	shares, hot = w.ordinaryShares(phase)
	if hot == nil && len(w.LargeTenants) > 0 {
		hot = map[int]bool{}
	}
	for i := range w.LargeTenants {
		hot[w.Tenants+i] = true
	}
	return w.withLargeShares(shares), hot
}

func (w *Workload) ordinaryShares(phase int) (shares []float64, hot map[int]bool) {
	p := &w.Phases[phase]
	shares = Zipf(w.Tenants, p.TenantZipf)
	if p.HotTenants.Share == 0 {
		return shares, nil
	}
	for rank := range shares {
		shares[rank] *= 1 - p.HotTenants.Share
	}
	hot = map[int]bool{}
	for _, rank := range rand.New(rand.NewPCG(uint64(w.Seed), uint64(phase))).Perm(w.Tenants)[:p.HotTenants.Count] {
		shares[rank] += p.HotTenants.Share / float64(p.HotTenants.Count)
		hot[rank] = true
	}
	return shares, hot
}

// Split returns the ranks of the tenants that one of several generators drives. Every generator
// works out the same split alone. A tenant belongs to one, which so knows all its writes, and each
// drives its tenants at their full rates, so the sum has the workload's skew.
func (w *Workload) Split(part, parts int) []int {
	weights := make([]float64, w.AllTenants())
	for _, p := range w.Phases {
		for rank, share := range w.withLargeShares(Zipf(w.Tenants, p.TenantZipf)) {
			weights[rank] += share * p.Seconds * (1 + p.WritesPerS + p.ReadsPerS)
		}
	}
	busiestFirst := make([]int, len(weights))
	for rank := range busiestFirst {
		busiestFirst[rank] = rank
	}
	slices.SortFunc(busiestFirst, func(a, b int) int { return cmp.Or(cmp.Compare(weights[b], weights[a]), a-b) })
	var ranks []int
	load := make([]float64, parts)
	for _, rank := range busiestFirst {
		lightest := parts - 1 // part 0 has other duties, so the busiest tenant goes elsewhere
		for i := lightest; i >= 0; i-- {
			if load[i] < load[lightest] {
				lightest = i
			}
		}
		load[lightest] += weights[rank]
		if lightest == part {
			ranks = append(ranks, rank)
		}
	}
	return ranks
}
