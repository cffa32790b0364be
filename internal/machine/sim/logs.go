package sim

import (
	"context"
	"log/slog"
	"slices"
	"time"
)

// stamper passes a machine's records to the world's handler, with the true time in place of the calendar's.
type stamper struct {
	world *World
	attrs []slog.Attr
}

func (s stamper) Enabled(ctx context.Context, l slog.Level) bool { return s.world.Logs.Enabled(ctx, l) }

func (s stamper) Handle(ctx context.Context, r slog.Record) error {
	r.Time = time.Time{}
	at := slog.Duration("at", s.world.now.Round(time.Microsecond))
	return s.world.Logs.WithAttrs(append([]slog.Attr{at}, s.attrs...)).Handle(ctx, r)
}

func (s stamper) WithAttrs(attrs []slog.Attr) slog.Handler {
	return stamper{s.world, slices.Concat(s.attrs, attrs)}
}

func (s stamper) WithGroup(string) slog.Handler { return s }
