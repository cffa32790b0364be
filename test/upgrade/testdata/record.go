package shard

// test/upgrade adds this file to the previous release, whose own Apply it renames. Replicas then record their logs.

import (
	"encoding/json"
	"fmt"
	"iter"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"weak"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/storage"
)

type recording struct {
	path string
	room int
}

var (
	recordings    sync.Map
	lastRecording atomic.Int64
)

func (s *Shard) recording() *recording {
	found, known := recordings.LoadOrStore(weak.Make(s), &recording{})
	r := found.(*recording)
	if !known && s.work.state.ShardState.Incarnation == 0 && strings.HasSuffix(s.m.Self().Name, "0") {
		r.path = fmt.Sprintf("%s/%d-%d.%s", os.Getenv("LOGS"), os.Getpid(), lastRecording.Add(1), s.region.Name())
		r.room = 256 << 10
	}
	return r
}

func (s *Shard) Apply(b storage.Batch, entries iter.Seq[replica.Entry]) error {
	r := s.recording()
	if r.room <= 0 {
		return s.applyUnrecorded(b, entries)
	}
	file, err := os.OpenFile(r.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	return s.applyUnrecorded(b, func(yield func(replica.Entry) bool) {
		for e := range entries {
			line, _ := json.Marshal(e)
			r.room -= len(line)
			if r.room > 0 {
				file.Write(line)
			}
			if !yield(e) {
				return
			}
		}
	})
}
