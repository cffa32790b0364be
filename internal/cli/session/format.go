package session

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/node/api/rest"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Labelled is a message whose JSON has one more member, to say where it came from.
type Labelled struct {
	Name, Value string
	Message     proto.Message
}

func OfRegion(region pb.Region, message proto.Message) Labelled {
	return Labelled{"region", region.Name(), message}
}

// Encode gives a message the JSON that it has over HTTP.
func Encode(value any) []byte {
	switch value := value.(type) {
	case *pb.StrandedWrite:
		return encodeItem(value)
	case proto.Message:
		return rest.JSON(value)
	case Labelled:
		return fmt.Appendf(nil, `{%q:%q,%s`, value.Name, value.Value, rest.JSON(value.Message)[1:])
	}
	encoded, err := json.Marshal(value)
	cobra.CheckErr(err)
	return encoded
}

// encodeItem also gives, as a string, each document that a line of JSON cannot hold as it is: one with a line break, or
// with space around it.
func encodeItem(item *pb.StrandedWrite) []byte {
	var ops [][]byte
	for _, op := range item.Ops {
		encoded := bytes.TrimSuffix(rest.JSON(op), []byte("}"))
		names := [...]string{"before_text", "value_text", "current_text"}
		for i, document := range [...][]byte{op.Before, op.Value, op.Current} {
			if bytes.ContainsAny(document, "\r\n") || len(bytes.TrimSpace(document)) < len(document) {
				encoded = fmt.Appendf(encoded, ",%q:%s", names[i], Encode(string(document)))
			}
		}
		ops = append(ops, append(encoded, '}'))
	}
	bare := item.CloneVT()
	bare.Ops = nil
	return bytes.Replace(rest.JSON(bare), []byte(`"ops":[]`), fmt.Appendf(nil, `"ops":[%s]`, bytes.Join(ops, []byte(","))), 1)
}

func OneLine(document []byte) string {
	var line bytes.Buffer
	if json.Compact(&line, document) != nil {
		return string(document)
	}
	return line.String()
}

func Number[N int | uint32 | uint64](n N) string { return humanize.Comma(int64(n)) }

// Count returns such as "1 tenant" or "20,000 tenants".
func Count[N int | uint32 | uint64](n N, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return Number(n) + " " + noun
}

// Bounded is number, for a count that is only a lower bound unless it is complete.
func Bounded(n uint64, complete bool) string {
	switch {
	case complete:
		return Number(n)
	case n == 0:
		return "unknown"
	}
	return "at least " + Number(n)
}

func Seconds(s float64) string {
	switch {
	case s < 1:
		return fmt.Sprintf("%.0f ms", s*1000)
	case s < 60:
		return fmt.Sprintf("%.1f s", s)
	}
	return (time.Duration(s) * time.Second).String()
}

// Lag is seconds, for a lag, which may be unknown.
func Lag(s float64) string {
	if !pb.LagKnown(s) {
		return "unknown"
	}
	return Seconds(s)
}

func Moment(unixMs int64) string { return time.UnixMilli(unixMs).UTC().Format("2006-01-02 15:04:05Z") }

// DescribeOps names the first operation of a write, and counts the rest.
func DescribeOps[Op interface {
	GetKey() string
	GetValue() []byte
}](ops []Op) string {
	if len(ops) == 0 {
		return "no change"
	}
	text := "put " + pb.PrintableKey(ops[0].GetKey())
	if len(ops[0].GetValue()) == 0 {
		text = "delete " + pb.PrintableKey(ops[0].GetKey())
	}
	if asked, is := any(ops[0]).(*pb.Op); is {
		text = asked.Verb() + " " + pb.PrintableKey(cmp.Or(asked.GetNext().GetSequence(), asked.Key))
	}
	if len(ops) > 1 {
		text += fmt.Sprintf(" and %d more", len(ops)-1)
	}
	return text
}
