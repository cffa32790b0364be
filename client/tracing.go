package client

import (
	"context"
	"time"

	"go.opentelemetry.io/otel/trace"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// labels name a call in the servers' logs and spans.
type labels struct {
	id          pb.RequestID
	traceparent string
	// bytes is how many they take, at the end of the encoded request.
	bytes int
	// heldSince is when the call first waited for a takeover, by clock, or zero.
	heldSince time.Duration
}

// traceparentOf returns the header for the OpenTelemetry span in a context, or "" unless that is sampled.
func traceparentOf(ctx context.Context) string {
	span := trace.SpanContextFromContext(ctx)
	if !span.IsSampled() || !span.IsValid() {
		return ""
	}
	return "00-" + span.TraceID().String() + "-" + span.SpanID().String() + "-" + span.TraceFlags().String()
}

func (k *call) appendLabels() {
	unlabelled := len(k.encoded)
	k.encoded = pb.AppendLabels(k.encoded, k.labels.id, k.labels.traceparent)
	k.labels.bytes = len(k.encoded) - unlabelled
}

// encodedFor leaves out the labels if the server would refuse them.
func (k *call) encodedFor(hello *pb.ResponseBatch) []byte {
	if hello.GetTraces() {
		return k.encoded
	}
	return k.encoded[:len(k.encoded)-k.labels.bytes]
}

// label adds the call's id to its error, and says where its time went if anybody may ask.
func (k *call) label(result *Result) {
	if result.Err != nil && k.labels.id != 0 {
		result.Err.RequestId = k.labels.id.String()
	}
	if k.attempts > 0 && (k.labels.traceparent != "" || k.earlier != nil) {
		result.Timeline = k.timeline(result.Err)
	}
}

func (k *call) timeline(refusal *pb.Error) *pb.Timeline {
	began, now, timeline := k.started.Sub(programStart), clock(), &pb.Timeline{}
	since := began
	until := func(end time.Duration, name string) {
		if end > since {
			timeline.Stages = append(timeline.Stages, &pb.Stage{
				Name: name, StartUs: uint64((since - began).Microseconds()), TookUs: uint64((end - since).Microseconds()),
			})
			since = end
		}
	}
	code := refusal.GetCode()
	switch held := k.labels.heldSince; {
	case held != 0 && (code == pb.Code_CODE_FENCED || code == pb.Code_CODE_OWNER_UNREACHABLE):
		until(held, "earlier attempts")
		until(now, pb.StageTakeover)
	case held != 0:
		until(held, "earlier attempts")
		until(k.left, pb.StageTakeover)
	case k.earlier != nil:
		until(k.left, "earlier attempts")
	default:
		until(k.left, "batch")
	}
	until(now, "last attempt")
	timeline.TookUs = uint64((now - began).Microseconds())
	return timeline
}
