package history

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	describedDocumentBytes = 48
	describedMessageBytes  = 2000
)

// Show lists the faults and one tenant's calls, in the order in which they began.
func (h *History) Show(w io.Writer, tenant string) error {
	type event struct {
		at   time.Duration
		what fmt.Stringer
	}
	var events []event
	for _, fault := range h.Faults {
		events = append(events, event{fault.Start, fault})
	}
	for _, call := range h.Calls {
		if call.Tenant() == tenant {
			events = append(events, event{call.Start, call})
		}
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.at, b.at) })
	for _, e := range events {
		if _, err := fmt.Fprintln(w, e.what); err != nil {
			return err
		}
	}
	return nil
}

// String describes the call on one line.
func (c *Call) String() string {
	return fmt.Sprintf("%.3fs-%.3fs %s: %s -> %s", c.Start.Seconds(), c.End.Seconds(),
		c.where(), describeRequest(c.Request), describeResponse(c.Response))
}

func (c *Call) where() string {
	if c.Node != "" {
		return c.Node
	}
	return c.Region.Name()
}

// String describes the fault on one line.
func (f *Fault) String() string {
	end := "never"
	if f.End != 0 {
		end = fmt.Sprintf("%.3fs", f.End.Seconds())
	}
	return strings.TrimSpace(fmt.Sprintf("%.3fs-%s fault: %s %s", f.Start.Seconds(), end, f.Kind, f.Target))
}

func describeRequest(r *pb.Request) string {
	switch body := r.GetBody().(type) {
	case *pb.Request_Commit:
		c := body.Commit
		return "commit " + c.Tenant + " " + describeOps(c.Ops) +
			optional("key", c.GetIdempotencyKey()) + optional("epoch", c.Epoch) + optional("both", c.Both) +
			optional("safe", c.Safe) +
			optional("resolves", strings.Join(c.Resolves, " "))
	case *pb.Request_Get:
		return "get " + body.Get.Tenant + "/" + body.Get.Key + optional("after", body.Get.GetAfter())
	case *pb.Request_List:
		l := body.List
		return "list " + l.Tenant + optional("prefix", l.Prefix) + optional("cursor", l.Cursor) + optional("after", l.GetAfter()) +
			optional("start", l.GetStart()) + optional("end", l.GetEnd()) + optional("reverse", l.Reverse)
	}
	return clip(r.String(), describedMessageBytes)
}

func describeResponse(r *pb.Response) string {
	if r == nil {
		return "no answer"
	}
	unconfirmed := optional("unconfirmed", r.Unconfirmed) + optional("answered by", r.AnsweredBy.Name())
	switch body := r.Body.(type) {
	case *pb.Response_Error:
		e := body.Error
		return e.Code.Name() + optional("unknown", e.OutcomeUnknown) + optional("epoch", e.Epoch) + " (" + e.Detail + ")"
	case *pb.Response_Commit:
		c := body.Commit
		return fmt.Sprintf("epoch %d seq %d token %s", c.Epoch, c.Seq, c.Token) + optional("etag", c.Etag)
	case *pb.Response_Get:
		return describeDocument(body.Get.Value) + optional("etag", body.Get.Etag) + optional("token", body.Get.Token) + unconfirmed
	case *pb.Response_List:
		var ops []*pb.Op
		for _, item := range body.List.Items {
			ops = append(ops, &pb.Op{Key: item.Key, Value: item.Value})
		}
		return fmt.Sprintf("epoch %d seq %d %s", body.List.Epoch, body.List.Seq, describeOps(ops)) + unconfirmed
	}
	return clip(r.String(), describedMessageBytes)
}

func describeOps(ops []*pb.Op) string {
	var parts []string
	for _, op := range ops {
		part := op.Key + "=" + describeDocument(op.Value)
		if !op.Replaces() {
			part = op.Verb() + " " + op.Key + optional("value", string(op.Value)) + optional("add", op.Add)
		}
		conditions := optional("if", string(op.If)) + optional("if_match", op.GetIfMatch()) + optional("if_absent", op.IfAbsent)
		parts = append(parts, part+conditions)
	}
	return "[" + clip(strings.Join(parts, ", "), describedMessageBytes) + "]"
}

func describeDocument(document []byte) string {
	if len(document) == 0 {
		return "absent"
	}
	return clip(string(document), describedDocumentBytes)
}

func optional[T comparable](name string, value T) string {
	var zero T
	if value == zero {
		return ""
	}
	return fmt.Sprintf(" %s=%v", name, value)
}

func clip(s string, limit int) string {
	if len(s) <= limit {
		return s
	}
	return s[:limit] + "..."
}
