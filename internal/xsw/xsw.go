// Package xsw switches between designs by the calendar, so that one cluster can try them in turn.
package xsw

import (
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// The switches.
var Round, Gap, NoLinger, NoSplit, Lock, Combine, Threads, Envelope, Inline, News atomic.Int64

func init() {
	all := map[string]*atomic.Int64{"round": &Round, "gap": &Gap, "nolinger": &NoLinger, "nosplit": &NoSplit, "lock": &Lock, "combine": &Combine, "threads": &Threads, "envelope": &Envelope, "inline": &Inline, "news": &News}
	variants := strings.Fields(os.Getenv("VARIANTS"))
	slot, _ := strconv.ParseInt(os.Getenv("SLOT"), 10, 64)
	if len(variants) == 0 {
		return
	}
	go func() {
		for {
			n := time.Now().Unix() / slot
			set := map[string]int64{}
			for s := range strings.SplitSeq(variants[n%int64(len(variants))], ",") {
				name, value, _ := strings.Cut(s, "=")
				v, _ := strconv.ParseInt(value, 10, 64)
				set[name] = max(v, 1)
			}
			for name, s := range all {
				s.Store(set[name])
			}
			time.Sleep(time.Until(time.Unix((n+1)*slot, 0)))
		}
	}()
}
