package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/node/api/rest"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// labelled is a message whose JSON has one more member, to say where it came from.
type labelled struct {
	name, value string
	message     proto.Message
}

func ofRegion(region pb.Region, message proto.Message) labelled {
	return labelled{"region", region.Name(), message}
}

// encode gives a message the JSON that it has over HTTP.
func encode(value any) []byte {
	switch value := value.(type) {
	case *pb.StrandedWrite:
		return encodeItem(value)
	case proto.Message:
		return rest.JSON(value)
	case labelled:
		return fmt.Appendf(nil, `{%q:%q,%s`, value.name, value.value, rest.JSON(value.message)[1:])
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
				encoded = fmt.Appendf(encoded, ",%q:%s", names[i], encode(string(document)))
			}
		}
		ops = append(ops, append(encoded, '}'))
	}
	bare := item.CloneVT()
	bare.Ops = nil
	return bytes.Replace(rest.JSON(bare), []byte(`"ops":[]`), fmt.Appendf(nil, `"ops":[%s]`, bytes.Join(ops, []byte(","))), 1)
}

func oneLine(document []byte) string {
	var line bytes.Buffer
	if json.Compact(&line, document) != nil {
		return string(document)
	}
	return line.String()
}

func number[N int | uint32 | uint64](n N) string { return humanize.Comma(int64(n)) }

// count returns such as "1 tenant" or "20,000 tenants".
func count[N int | uint32 | uint64](n N, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return number(n) + " " + noun
}

// bounded is number, for a count that is only a lower bound unless it is complete.
func bounded(n uint64, complete bool) string {
	switch {
	case complete:
		return number(n)
	case n == 0:
		return "unknown"
	}
	return "at least " + number(n)
}

func seconds(s float64) string {
	switch {
	case s < 1:
		return fmt.Sprintf("%.0f ms", s*1000)
	case s < 60:
		return fmt.Sprintf("%.1f s", s)
	}
	return (time.Duration(s) * time.Second).String()
}

// lag is seconds, for a lag, which may be unknown.
func lag(s float64) string {
	if !pb.LagKnown(s) {
		return "unknown"
	}
	return seconds(s)
}

func moment(unixMs int64) string { return time.UnixMilli(unixMs).UTC().Format("2006-01-02 15:04:05Z") }

// describeOps names the first operation of a write, and counts the rest.
func describeOps[Op interface {
	GetKey() string
	GetValue() []byte
}](ops []Op) string {
	if len(ops) == 0 {
		return "no change"
	}
	text := "put " + ops[0].GetKey()
	if len(ops[0].GetValue()) == 0 {
		text = "delete " + ops[0].GetKey()
	}
	if asked, is := any(ops[0]).(*pb.Op); is {
		text = asked.Verb() + " " + asked.Key
	}
	if len(ops) > 1 {
		text += fmt.Sprintf(" and %d more", len(ops)-1)
	}
	return text
}
