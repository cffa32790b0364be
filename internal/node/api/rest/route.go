package rest

import (
	"math"
	"net/http"
	"regexp"
	"strconv"

	"github.com/danielgtaylor/huma/v2"
	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/plain"
	"tidewell.dev/homeport/internal/node/api/validate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// route is one operation under /v1. It is both served and documented from this.
type route struct {
	method, path string
	id, summary  string
	parameters   []*parameter
	// takes is a value of the body's type, or nil.
	takes any
	// gives is the answer for each status of success.
	gives map[int]shape

	request func(*input) *pb.Request
	// answer may be nil if the response's message is the answer, and there is one status.
	answer func(*plain.Answer, *input, *pb.Response)
}

func (r *route) status() int {
	if r.gives[http.StatusAccepted] != nil {
		return http.StatusAccepted
	}
	return http.StatusOK
}

// orRemote lets a route's question be put to the other region.
func orRemote(r *route) *route {
	near := r.request
	r.parameters = append(r.parameters, farParameter)
	r.request = func(in *input) *pb.Request {
		request := near(in)
		request.Far = in.boolean(farParameter)
		return request
	}
	return r
}

func ok(s shape) map[int]shape { return map[int]shape{http.StatusOK: s} }

type parameter = huma.Param

// RequestIDHeader is on every answer.
const RequestIDHeader = "Homeport-Request-Id"

const (
	tokenHeader       = "Homeport-Token"
	epochHeader       = "Homeport-Epoch"
	seqHeader         = "Homeport-Seq"
	unconfirmedHeader = "Homeport-Unconfirmed"
	answeredByHeader  = "Homeport-Answered-By"
)

var (
	tenantParameter = inPath("tenant", "The tenant's name.", nameSchema("acme"))
	limitParameter  = inQuery("limit", "The most items in the page. Any page may be short; only a null `next` marks the end.",
		&huma.Schema{
			Type: "integer", Minimum: new(1.0), Maximum: new(float64(limits.PageItems)), Default: limits.DefaultPageItems,
		})
	cursorParameter = inQuery("cursor", "The `next` of the page before.", textSchema(limits.OpaqueBytes))
	// placeParameter is the cursor of a list that goes by number.
	placeParameter = inQuery("cursor", cursorParameter.Description, &huma.Schema{
		Type: "string", Pattern: placePattern.String(),
	})
	markParameter = inQuery("mark", "The last page's `mark`, in place of `after`. It is refused if that entry was lost or cut off.", textSchema(limits.OpaqueBytes))
	waitParameter = inQuery("wait", "How long to wait for a token or a log entry, such as `5s`. More than 30 s counts as 30 s.",
		&huma.Schema{Type: "string", Pattern: waitPattern.String()})
	farParameter   = inQuery("far", "Give the other region's answer, asked for over the link. It is `unavailable` during a cut.", &huma.Schema{Type: "boolean"})
	afterParameter = inHeader("Homeport-After", "Read at or after this token. Waits 1 s unless `wait` says otherwise.",
		&huma.Schema{Type: "string", MinLength: new(1), MaxLength: new(limits.OpaqueBytes)})
)

func inPath(name, about string, schema *huma.Schema) *parameter {
	return &parameter{In: "path", Name: name, Description: about, Schema: schema, Required: true}
}

func inQuery(name, about string, schema *huma.Schema) *parameter {
	return &parameter{In: "query", Name: name, Description: about, Schema: schema}
}

func inHeader(name, about string, schema *huma.Schema) *parameter {
	return &parameter{In: "header", Name: name, Description: about, Schema: schema}
}

func nameSchema(example string) *huma.Schema {
	return &huma.Schema{Type: "string", Pattern: "^[A-Za-z0-9._:-]+$", MinLength: new(1), MaxLength: new(limits.NameLength),
		Not: &huma.Schema{Enum: []any{".", ".."}}, Examples: []any{example}}
}

// idSchema returns a new schema each time, because huma writes to every schema that is part of a body.
func idSchema() *huma.Schema {
	return &huma.Schema{Type: "string", MinLength: new(1), MaxLength: new(limits.OpaqueBytes)}
}

func textSchema(most int) *huma.Schema { return &huma.Schema{Type: "string", MaxLength: &most} }

func enumSchema(values ...any) *huma.Schema { return &huma.Schema{Type: "string", Enum: values} }

// window is a page of a short list that the backend gives whole. Its cursor is an index.
type window struct{ from, limit int }

func (in *input) window() window {
	from, _ := in.place()
	return window{from: int(min(from, math.MaxInt32)), limit: int(in.limit())}
}

var placePattern = regexp.MustCompile(`^[0-9]{0,19}$`)

func (in *input) place() (place uint64, given bool) {
	cursor := in.text(placeParameter)
	in.refuse(validate.That(placePattern.MatchString(cursor), "the cursor is damaged or of another list; send the last page's next exactly as it was given"))
	place, err := strconv.ParseUint(cursor, 10, 64)
	return place, err == nil
}

func (v window) respond(w *plain.Answer, count int, appendItem func(b []byte, i int) []byte) {
	b, next := []byte(`{"items":[`), ""
	for i := v.from; i < min(count, v.from+v.limit); i++ {
		b = appendItem(appendComma(b), i)
	}
	if v.from+v.limit < count {
		next = strconv.Itoa(v.from + v.limit)
	}
	respondJSON(w, http.StatusOK, extend(append(b, "]}"...), "next", next))
}

// shortList is a route for a request that takes nothing and gives all its items at once.
func shortList(path, id, summary string, request *pb.Request, response proto.Message) *route {
	items := response.ProtoReflect().Descriptor().Fields().ByName("items")
	return &route{
		method: "GET", path: path, id: id, summary: summary,
		parameters: []*parameter{limitParameter, placeParameter}, gives: ok(withNext(message(response))),
		request: func(in *input) *pb.Request {
			in.window()
			return request.CloneVT()
		},
		answer: func(w *plain.Answer, in *input, response *pb.Response) {
			list := response.Message().ProtoReflect().Get(items).List()
			in.window().respond(w, list.Len(), func(b []byte, i int) []byte {
				return appendMessage(b, list.Get(i).Message())
			})
		},
	}
}
