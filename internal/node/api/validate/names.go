package validate

import (
	"maps"
	"slices"
	"strings"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A caller who sends "Homeport-Durabilty: both" and is answered 200 believes that both regions have the
// write. So a name that is ours to define is either acted on or refused. That goes for a name that only
// another route takes, too: "Homeport-Epoch" on a replay would guard nothing.

// Headers refuses a header, or a name in gRPC's metadata, that begins with "Homeport-" and is not taken.
// Other headers are left alone but for [Guards], since proxies and browsers add their own.
func Headers(given []string, taken func(name string) bool) *pb.Error {
	const ours = "Homeport-"
	return unknownName("header", given, func(name string) bool {
		return len(name) < len(ours) || !strings.EqualFold(name[:len(ours)], ours) || taken(name)
	})
}

// guards are the standard headers by which a caller limits what a request may do. Each says whether a read has nothing
// to obey, since its full answer is right whatever the caller has cached.
var guards = []struct {
	name            string
	needlessOnReads bool
}{
	{"If-Match", false}, {"If-Unmodified-Since", false}, {"Content-Range", false},
	{"Idempotency-Key", false}, {"If-None-Match", true}, {"If-Modified-Since", true},
}

// Guards refuses a standard header, or such a name in gRPC's metadata, that would guard the request and is not taken.
func Guards(given []string, reads bool, taken func(name string) bool) *pb.Error {
	return unknownName("header", given, func(name string) bool {
		for _, guard := range guards {
			if len(name) == len(guard.name) && strings.EqualFold(name, guard.name) {
				return reads && guard.needlessOnReads || taken(name)
			}
		}
		return true
	})
}

// Query refuses a query parameter that is not taken.
func Query(given map[string][]string, taken func(name string) bool) *pb.Error {
	return unknownName("query parameter", slices.Collect(maps.Keys(given)), taken)
}

func unknownName(kind string, given []string, known func(name string) bool) *pb.Error {
	var unknown []string
	for _, name := range given {
		if !known(name) {
			unknown = append(unknown, name)
		}
	}
	if len(unknown) == 0 {
		return nil
	}
	return Invalid("%.100q is not a %s of this request; see /openapi.json, or homeport.proto for gRPC",
		slices.Min(unknown), kind)
}
