package api

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"tidewell.dev/homeport/internal/release"
)

// BuildInfo returns the metric by which every kind of process says what binary it runs.
func BuildInfo() prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "homeport_build_info", Help: "Always 1. Its labels describe this process's binary.",
		ConstLabels: prometheus.Labels{
			"version": release.Version(), "release": release.Name, "commit": release.Commit(), "newest_level": fmt.Sprint(release.Newest),
		},
	}, func() float64 { return 1 })
}
