// Package lab has switches that change while a cluster runs, and counters. It is for experiments only.
package lab

import (
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

var settings atomic.Pointer[map[string]float64]

func init() {
	read := func() {
		text, _ := os.ReadFile(os.Getenv("LAB"))
		m := map[string]float64{}
		for part := range strings.SplitSeq(strings.TrimSpace(string(text)), ",") {
			name, value, has := strings.Cut(part, "=")
			m[name] = 1
			if has {
				m[name], _ = strconv.ParseFloat(value, 64)
			}
		}
		settings.Store(&m)
	}
	read()
	if os.Getenv("LAB") != "" {
		go func() {
			for range time.Tick(100 * time.Millisecond) {
				read()
			}
		}()
	}
}

func Get(name string) float64 { return (*settings.Load())[name] }
func On(name string) bool     { return Get(name) != 0 }

var Counters = prometheus.NewCounterVec(prometheus.CounterOpts{Name: "lab"}, []string{"n"})
var known sync.Map

func Add(name string, v float64) {
	c, ok := known.Load(name)
	if !ok {
		c = Counters.WithLabelValues(name)
		known.Store(name, c)
	}
	c.(prometheus.Counter).Add(v)
}

// Time counts a call, and its milliseconds.
func Time(name string) func() {
	began := time.Now()
	return func() {
		Add(name+"#", 1)
		Add(name, 1000*time.Since(began).Seconds())
	}
}

// Slow counts the milliseconds of what took over three.
func Slow(name string, took time.Duration) {
	if took > 3*time.Millisecond {
		Add(name, 1000*took.Seconds())
	}
}
