package workload

import (
	"errors"
	"fmt"
	"slices"

	"tidewell.dev/homeport/internal/limits"
)

// Bounds far above any real use, which keep the generator's tables and counters in range.
const (
	mostTenants = 10_000_000
	mostRecords = 10_000_000 // of one tenant
	mostSeconds = 7 * 24 * 3600
	mostRate    = 1e8
	mostZipf    = 10
)

// check names everything that is wrong with the workload.
func (w *Workload) check() error {
	var errs []error
	for field, missing := range map[string]bool{
		"name": w.Name == "", "tenants": w.Tenants == 0, "records_per_tenant": w.RecordsPerTenant == -1,
		"phases": len(w.Phases) == 0,
	} {
		if missing {
			errs = append(errs, fmt.Errorf("%s is required", field))
		}
	}
	if errs != nil {
		return errors.Join(errs...)
	}
	errs = append(errs,
		within("tenants", w.Tenants, 1, mostTenants),
		within("records_per_tenant", w.RecordsPerTenant, 0, mostRecords),
		within("east_home_share", w.EastHomeShare, 0, 1),
		within("key_bytes", w.KeyBytes, 0, limits.NameLength),
		within("value_bytes.max", w.ValueBytes.Max, 1, limits.RecordBytes),
		within("value_bytes.median", w.ValueBytes.Median, 1, w.ValueBytes.Max),
		within("value_bytes.p99", w.ValueBytes.P99, w.ValueBytes.Median, limits.RecordBytes))
	errs = append(errs, w.checkLargeTenants())
	for _, shape := range w.Shapes {
		if !slices.Contains(ShapeNames, shape) {
			errs = append(errs, fmt.Errorf("shapes has %q, but each must be one of %q", shape, ShapeNames))
		}
	}
	for i, p := range w.Phases {
		left := (w.Length() - w.Start(i)).Seconds()
		for _, err := range p.check(w.Tenants, left) {
			if err != nil {
				errs = append(errs, fmt.Errorf("phases[%d]: %w", i, err))
			}
		}
	}
	return errors.Join(errs...)
}

func (p *Phase) check(tenants int, secondsLeft float64) []error {
	errs := []error{
		within("seconds", p.Seconds, 0.001, mostSeconds),
		within("writes_per_s", p.WritesPerS, 0, mostRate),
		within("reads_per_s", p.ReadsPerS, 0, mostRate),
		within("tenant_zipf", p.TenantZipf, 0, mostZipf),
		within("key_zipf", p.KeyZipf, 0, mostZipf),
		within("hot_tenants.count", p.HotTenants.Count, 0, tenants),
		within("hot_tenants.share", p.HotTenants.Share, 0, 1),
		mix("write_mix", p.WriteMix.Weights(), p.WritesPerS),
		within("batch_size", p.BatchSize, 1, limits.CommitOps),
		mix("read_mix", p.ReadMix.Weights(), p.ReadsPerS),
		within("list_limit", p.ListLimit, 1, limits.PageItems),
		within("remote_read_share", p.RemoteReadShare, 0, 1),
		within("remote_write_share", p.RemoteWriteShare, 0, 1),
		within("retry_share", p.RetryShare, 0, 1),
	}
	if p.HotTenants.Share > 0 && p.HotTenants.Count == 0 {
		errs = append(errs, errors.New("hot_tenants has a share but no count"))
	}
	for i, e := range p.Events {
		if err := errors.Join(within("at_s", e.AtS, 0, secondsLeft), e.check()); err != nil {
			errs = append(errs, fmt.Errorf("events[%d]: %w", i, err))
		}
	}
	return errs
}

func within[N int | float64](field string, n, least, most N) error {
	if n < least || n > most {
		return fmt.Errorf("%s is %v, but must be from %v to %v", field, n, least, most)
	}
	return nil
}

func mix(field string, weights []float64, rate float64) error {
	if slices.Min(weights) < 0 {
		return fmt.Errorf("%s has a negative share", field)
	}
	if slices.Max(weights) == 0 && rate > 0 {
		return fmt.Errorf("%s gives no kind a share", field)
	}
	return nil
}
