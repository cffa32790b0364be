// Package lab changes settings while a benchmark runs. The file in HP_LAB has a slot's length and a list of settings,
// which take turns by the calendar.
package lab

import (
	"encoding/json"
	"os"
	"sync/atomic"
	"time"
)

var current atomic.Pointer[map[string]float64]

func init() {
	current.Store(&map[string]float64{})
	path := os.Getenv("HP_LAB")
	if path == "" {
		return
	}
	go func() {
		for {
			var plan struct {
				Start, Slot int64
				Settings    []map[string]float64
			}
			content, _ := os.ReadFile(path)
			if json.Unmarshal(content, &plan) == nil && len(plan.Settings) > 0 {
				current.Store(&plan.Settings[max(0, time.Now().Unix()-plan.Start)/plan.Slot%int64(len(plan.Settings))])
			}
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		}
	}()
}

// Get returns a setting.
func Get(name string, usual float64) float64 {
	if value, set := (*current.Load())[name]; set {
		return value
	}
	return usual
}

// Ms returns a setting that is in milliseconds.
func Ms(name string, usual time.Duration) time.Duration {
	return time.Duration(Get(name, float64(usual)/1e6) * 1e6)
}
