// Package event spells the items of the change feed as the lines that an archive keeps, and reads them back.
//
// Every line is JSON, and begins with its tenant. An event's line says how many lines of records follow it. Those are
// a backup's, but for a delete, which has no document.
//
//	{"tenant":"acme","event":"write","lines":2,"epoch":3,"seq":42,"unix_ms":1800000000000,"token":"...","by":"shop"}
//	{"tenant":"acme","key":"order-1","value":{"crates": 12}}
//	{"tenant":"acme","key":"order-2","deleted":true}
package event

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protojson"

	"tidewell.dev/homeport/internal/operate/archive"
	"tidewell.dev/homeport/internal/rawjson"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Event is an item of the feed, without its records.
type Event struct {
	Tenant string `json:"tenant"`
	// Kind is that of a pb.Change, or KindDigest.
	Kind  string `json:"event"`
	Lines uint64 `json:"lines,omitzero"`
	Epoch uint64 `json:"epoch,omitzero"`
	Seq   uint64 `json:"seq,omitzero"`
	// From is a digest's first seq.
	From uint64 `json:"from,omitzero"`
	// UnixMs is the owner's date. It is zero for what the feed found to be so, and did not see happen.
	UnixMs int64 `json:"unix_ms,omitzero"`
	// PlacedMs is set if the owner's date is missing or cannot be true. See Time.
	PlacedMs int64 `json:"placed_ms,omitzero"`
	// WholeUntilMs is of an event without a date: the tenant's earlier events are all that it had until then.
	WholeUntilMs int64  `json:"whole_until_ms,omitzero"`
	Token        string `json:"token,omitzero"`
	By           string `json:"by,omitzero"`
	ReplayOf     string `json:"replay_of,omitzero"`
	// FirstMadeMs is when the write that it replays was made, or zero if that is not known.
	FirstMadeMs int64 `json:"first_made_ms,omitzero"`
	Expired     bool  `json:"expired,omitzero"`
	// Settings is a pb.Tenant, with the fields that the kind tells of.
	Settings jsontext.Value `json:"settings,omitzero"`
}

// Time is the moment from which a restore includes the event.
func (e *Event) Time() int64 { return cmp.Or(e.PlacedMs, e.UnixMs) }

// EndsGap reports whether the event is only what the feed found when it could follow again. Anything may have been done
// to the tenant between WholeUntilMs and Time.
func (e *Event) EndsGap() bool {
	return e.UnixMs == 0 && (e.Kind == pb.ChangeReset || e.Kind == pb.ChangeDeleted || e.Kind == pb.ChangeSettings)
}

// ChangesOneSetting reports whether the event is of a quota, an index or a home. Such an event may come between the
// records of a copy, which goes on after it.
func (e *Event) ChangesOneSetting() bool {
	return e.Kind == pb.ChangeQuota || e.Kind == pb.ChangeIndex || e.Kind == pb.ChangeHomes
}

// FirstSeq is that of a write, or of the first that a digest stands for.
func (e *Event) FirstSeq() uint64 { return cmp.Or(e.From, e.Seq) }

// ParseSettings returns the event's Settings.
func (e *Event) ParseSettings() (*pb.Tenant, error) {
	t := &pb.Tenant{}
	return t, protojson.Unmarshal(e.Settings, t)
}

// Arrival is what an archive knows of when an item happened, whatever date its owner gave it.
type Arrival struct {
	// After is the time through which the feed had already given all of the tenant's writes, or zero.
	After int64
	// By is when the item arrived.
	By int64
}

// ToleranceMs is how far before its Arrival an owner's date may lie, and be believed. A write is dated before it commits.
const ToleranceMs = 5000

// place keeps one wrong calendar from moving a write far from where it belongs. It returns zero for a date that stands.
func (a Arrival) place(unixMs int64) int64 {
	switch {
	case unixMs == 0 || unixMs > a.By:
		return a.By
	case unixMs < a.After-ToleranceMs:
		return a.After + 1
	}
	return 0
}

// Append appends an item's lines. An item that tells of several tenants must be given as one for each.
func Append(b []byte, c *pb.Change, arrival Arrival) []byte {
	if c.Kind != pb.ChangeRecords {
		b = appendEvent(b, c, arrival)
	}
	for i, op := range c.Ops {
		if len(op.Value) > 0 {
			b = archive.AppendRecords(b, c.Tenant, c.Ops[i:i+1])
			continue
		}
		b = appendText(appendOpening(b, c.Tenant), "key", op.Key)
		b = append(b, deletedEnding...)
	}
	return b
}

const (
	opening       = `{"tenant":"`
	deletedEnding = `,"deleted":true}` + "\n"
)

func appendOpening(b []byte, tenant string) []byte {
	return append(append(append(b, opening...), tenant...), '"')
}

// appendEvent spells an Event by hand, since it does so for every write of the cluster.
func appendEvent(b []byte, c *pb.Change, arrival Arrival) []byte {
	lines := uint64(len(c.Ops))
	if c.Kind == pb.ChangeReset {
		lines = c.Tenants[0].Records
	}
	b = appendText(appendOpening(b, c.Tenant), "event", c.Kind)
	b = appendNumber(b, "lines", lines)
	b = appendNumber(b, "epoch", c.Epoch)
	b = appendNumber(b, "seq", c.Seq)
	b = appendTime(b, "unix_ms", c.UnixMs)
	b = appendTime(b, "placed_ms", arrival.place(c.UnixMs))
	if c.UnixMs == 0 {
		b = appendTime(b, "whole_until_ms", arrival.After)
	}
	b = appendText(b, "token", c.Token)
	b = appendText(b, "by", c.By)
	b = appendText(b, "replay_of", c.ReplayOf)
	b = appendTime(b, "first_made_ms", c.FirstMadeUnixMs)
	if c.Expired {
		b = append(appendName(b, "expired"), "true"...)
	}
	if len(c.Tenants) > 0 {
		b = appendName(b, "settings")
		b, _ = protojson.MarshalOptions{UseProtoNames: true}.MarshalAppend(b, c.Tenants[0]) // It has been decoded.
	}
	return append(b, "}\n"...)
}

func appendName(b []byte, name string) []byte {
	return append(append(append(b, `,"`...), name...), `":`...)
}

func appendNumber(b []byte, name string, n uint64) []byte {
	if n == 0 {
		return b
	}
	return strconv.AppendUint(appendName(b, name), n, 10)
}

func appendTime(b []byte, name string, unixMs int64) []byte {
	if unixMs == 0 {
		return b
	}
	return strconv.AppendInt(appendName(b, name), unixMs, 10)
}

func appendText(b []byte, name, text string) []byte {
	if text == "" {
		return b
	}
	b, _ = jsontext.AppendQuote(appendName(b, name), text) // The cluster takes only UTF-8.
	return b
}

// Record is a line that puts or deletes one.
type Record struct {
	Key     string
	Deleted bool
	// Line is borrowed.
	Line []byte
}

// Parse reads a line of a tenant. It returns an event, or else a record.
func Parse(tenant string, line []byte) (*Event, Record, error) {
	rest := line[min(len(opening)+len(tenant)+1, len(line)):]
	rest, isRecord := bytes.CutPrefix(rest, []byte(`,"key":`))
	if !isRecord {
		e := &Event{}
		if err := json.Unmarshal(line, e); err != nil {
			return nil, Record{}, fmt.Errorf("it has a line that is no event: %w", err)
		}
		return e, Record{}, nil
	}
	quoted, rest, _ := rawjson.Cut(rest)
	var room [64]byte
	key, err := jsontext.AppendUnquote(room[:0], quoted)
	if err != nil {
		return nil, Record{}, errors.New("it has a record without a key")
	}
	return nil, Record{Key: string(key), Deleted: string(rest) == deletedEnding, Line: line}, nil
}

// MayHaveReplay is false of lines in which no event has a ReplayOf. It parses none.
func MayHaveReplay(lines []byte) bool { return bytes.Contains(lines, []byte(`"replay_of"`)) }

// TenantOf returns the name that a line begins with. Names need no escapes.
func TenantOf(line []byte) []byte {
	name, _, _ := bytes.Cut(bytes.TrimPrefix(line, []byte(opening)), []byte(`"`))
	return name
}
