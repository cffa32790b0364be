package workload

import (
	"errors"
	"fmt"
)

// LargeTenant is one more tenant, with so many records and such a share of every phase's traffic. The large tenants
// have the ranks after the others'.
type LargeTenant struct {
	Records int     `json:"records"`
	Share   float64 `json:"share"`
}

const (
	mostLargeTenants = 1000
	mostLargeRecords = 500_000_000 // half of the names that keys have, so that inserts have room
)

// AllTenants counts the large ones too.
func (w *Workload) AllTenants() int { return w.Tenants + len(w.LargeTenants) }

// Records returns how many the tenant of a rank is loaded with.
func (w *Workload) Records(rank int) int {
	if rank >= w.Tenants {
		return w.LargeTenants[rank-w.Tenants].Records
	}
	return w.RecordsPerTenant
}

func (w *Workload) largeShare() (sum float64) {
	for _, t := range w.LargeTenants {
		sum += t.Share
	}
	return sum
}

// withLargeShares shrinks the other tenants' shares to make room for the large tenants', and appends those.
func (w *Workload) withLargeShares(shares []float64) []float64 {
	left := max(0, 1-w.largeShare())
	for rank := range shares {
		shares[rank] *= left
	}
	for _, t := range w.LargeTenants {
		shares = append(shares, t.Share)
	}
	return shares
}

func (w *Workload) checkLargeTenants() error {
	errs := []error{within("the number of large_tenants", len(w.LargeTenants), 0, mostLargeTenants)}
	for i, t := range w.LargeTenants {
		errs = append(errs,
			within(fmt.Sprintf("large_tenants[%d].records", i), t.Records, 1, mostLargeRecords),
			within(fmt.Sprintf("large_tenants[%d].share", i), t.Share, 0, 1))
	}
	const rounding = 1e-9
	if w.largeShare() > 1+rounding {
		errs = append(errs, fmt.Errorf("the shares of large_tenants add up to %.4g, which is more than 1", w.largeShare()))
	}
	return errors.Join(errs...)
}
