package tracing

import (
	"fmt"
	"log/slog"
	"strings"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// In a takeover every write is slow. So the log takes a burst of lines, and then one in each linePeriod.
const (
	burstOfLines = 200
	linePeriod   = 100 * time.Millisecond
)

// slowLog belongs to the tracer's goroutine.
type slowLog struct {
	log *slog.Logger
	// paidUntil is when the lines so far would have been written, at one in each period.
	paidUntil time.Time
	skipped   int // since the last line
}

func (l *slowLog) write(r *Request) {
	if l.paidUntil.Sub(r.Ended) >= burstOfLines*linePeriod {
		l.skipped++
		return
	}
	if l.paidUntil.Before(r.Ended) {
		l.paidUntil = r.Ended
	}
	l.paidUntil = l.paidUntil.Add(linePeriod)

	line := []any{"request_id", r.ID.String(), "operation", r.Operation, "took", r.Took.Round(time.Millisecond).String()}
	add := func(name, value string) {
		if value != "" {
			line = append(line, name, value)
		}
	}
	add("tenant", r.Tenant)
	add("credential", r.Credential)
	if r.Code != 0 {
		add("code", r.Code.Name())
	}
	if r.Span != nil {
		add("trace_id", r.Span.parent.TraceID().String())
	}
	if r.Timeline != nil {
		add("stages", describe(r.queued(), r.Timeline))
	}
	if l.skipped > 0 {
		line = append(line, "skipped_lines", l.skipped)
		l.skipped = 0
	}
	l.log.Warn("slow request", line...)
}

// describe gives the time of each kind of stage, as in "relay 1.3s (east-1: admission 200ms, commit 1.1s)".
func describe(queued time.Duration, timeline *pb.Timeline) string {
	names, spent, elsewhere := []string{queueStage}, map[string]time.Duration{queueStage: queued}, map[string]string{}
	for _, stage := range timeline.Stages {
		if _, seen := spent[stage.Name]; !seen {
			names = append(names, stage.Name)
		}
		spent[stage.Name] += micros(stage.TookUs)
		if other := stage.Elsewhere; other != nil {
			elsewhere[stage.Name] = fmt.Sprintf(" (%s: %s)", other.Node, describe(0, other))
		}
	}
	var parts []string
	for _, name := range names {
		if took := spent[name].Round(time.Millisecond); took > 0 {
			parts = append(parts, fmt.Sprintf("%s %v%s", name, took, elsewhere[name]))
		}
	}
	return strings.Join(parts, ", ")
}
