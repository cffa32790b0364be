package validate

import (
	"strings"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestAnAbsurdDateIsRefused(t *testing.T) {
	newYear := func(year int) time.Time { return time.Date(year, time.January, 1, 0, 0, 0, 0, time.UTC) }
	for unixMs, valid := range map[int64]bool{
		0:                             true,
		newYear(2025).UnixMilli():     true,
		newYear(2050).UnixMilli() - 1: true,
		newYear(2025).UnixMilli() - 1: false,
		newYear(2050).UnixMilli():     false,
		newYear(2027).Unix():          false,
		newYear(2027).UnixNano():      false,
		-1:                            false,
	} {
		for _, request := range []*pb.Request{
			{Body: &pb.Request_Failover{Failover: &pb.FailoverRequest{From: pb.East, UnixMs: unixMs}}},
			{Body: &pb.Request_Vouch{Vouch: &pb.VouchRequest{For: "region", AcceptRisk: true, UnixMs: unixMs}}},
		} {
			refusal := Request(request)
			if valid && refusal != nil || !valid && !strings.Contains(refusal.GetDetail(), "unix_ms") {
				t.Errorf("%v is answered with %v", request, refusal)
			}
		}
	}
}
