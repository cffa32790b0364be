package rest

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"net/http"
	"reflect"

	"github.com/danielgtaylor/huma/v2"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/plain"
	"tidewell.dev/homeport/internal/node/api/validate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

var (
	indexParameter = inPath("index", "The index's name.", nameSchema("by-status"))
	eqParameter    = inQuery("eq", `A JSON array of the values of the index's first fields, such as ["open"].`,
		jsonTextSchema(`["open"]`))
	firstValueParameter = inQuery("start", "Only this JSON value and greater ones, of the first field that `eq` leaves out.",
		jsonTextSchema(`"2027-01-01"`))
	endValueParameter = inQuery("end", "Only values of that field that are less than this JSON value.",
		jsonTextSchema(`"2027-02-01"`))
	indexCursorParameter = inQuery("cursor", cursorParameter.Description, textSchema(limits.IndexQueryBytes))
	indexKeyParameter    = inHeader("Idempotency-Key",
		"A repeat with the same key changes nothing, even if the index has been deleted or defined again since.",
		idempotencyParameter.Schema)
)

func jsonTextSchema(example string) *huma.Schema {
	return &huma.Schema{Type: "string", MinLength: new(1), MaxLength: new(limits.IndexQueryBytes), Examples: []any{example}}
}

func indexRoutes() []*route {
	const all, one = "/v1/tenants/{tenant}/indexes", "/v1/tenants/{tenant}/indexes/{index}"
	described := message(&pb.Index{})
	changing := []*parameter{tenantParameter, indexParameter, indexKeyParameter}
	return []*route{{
		method: "PUT", path: one, id: "putIndex", summary: "Define an index, which is built while writes go on. Safe to repeat.",
		parameters: changing, takes: indexDefinition{},
		gives:   map[int]shape{http.StatusOK: withPlace(described), http.StatusCreated: withPlace(described)},
		request: putIndex, answer: answerPutIndex,
	}, {
		method: "GET", path: one, id: "getIndex", summary: "Read an index's definition and state, as this region knows them.",
		parameters: []*parameter{tenantParameter, indexParameter}, gives: ok(described),
		request: getIndex, answer: answerIndex,
	}, {
		method: "DELETE", path: one, id: "deleteIndex", summary: "Delete an index, whether or not it exists.",
		parameters: changing, gives: ok(withPlace(message(&pb.Done{}))),
		request: deleteIndex, answer: answerDeleteIndex,
	}, {
		method: "GET", path: all, id: "listIndexes", summary: "List a tenant's indexes.",
		parameters: []*parameter{tenantParameter}, gives: ok(message(&pb.Indexes{})),
		request: getTenant, answer: answerIndexes,
	}, {
		method: "GET", path: one + "/records", id: "queryIndex",
		summary: "List records in the order of an index's fields, and then of their keys.",
		parameters: []*parameter{
			tenantParameter, indexParameter, eqParameter, firstValueParameter, endValueParameter, reverseParameter,
			limitParameter, indexCursorParameter, afterParameter, waitParameter, latestParameter, snapshotParameter,
		},
		gives:   ok(withHeaders(message(&pb.ListResponse{}), tokenHeader, unconfirmedHeader, answeredByHeader)),
		request: queryIndex, answer: answerRecords,
	}}
}

type indexDefinition struct {
	Prefix exactText   `json:"prefix,omitempty" maxLength:"256"`
	Fields []exactText `json:"fields" nullable:"false" minItems:"1" maxItems:"4" uniqueItems:"true"`
	Unique flag        `json:"unique,omitempty"`
	Expire flag        `json:"expire,omitempty" doc:"With one field: its numbers are Unix seconds, and each record is deleted within a minute after its time."`
}

func (indexDefinition) TransformSchema(_ huma.Registry, s *huma.Schema) *huma.Schema {
	s.Properties["prefix"] = startOfKeySchema(0)
	s.Properties["fields"].Items = &huma.Schema{
		Type: "string", Pattern: "^(/([^~/]|~[01])*)+$", MaxLength: new(limits.PathBytes), Examples: []any{"/status"},
	}
	return s
}

func (d indexDefinition) message() *pb.IndexDefinition {
	definition := &pb.IndexDefinition{Prefix: string(d.Prefix), Unique: bool(d.Unique), Expire: bool(d.Expire)}
	for _, field := range d.Fields {
		definition.Fields = append(definition.Fields, string(field))
	}
	return definition
}

// namedIndexes is an object of definitions. It is no map, which would drop one of two that have the same name.
type namedIndexes []*pb.NamedIndex

func (namedIndexes) Schema(schemas huma.Registry) *huma.Schema {
	definition := schemas.Schema(reflect.TypeFor[indexDefinition](), true, "")
	return &huma.Schema{Type: "object", AdditionalProperties: definition, MaxProperties: new(limits.Indexes)}
}

func (n *namedIndexes) decode(decoder *json.Decoder) error {
	if start, err := decoder.Token(); start != json.Delim('{') {
		return cmp.Or(err, errors.New(`"indexes" must be an object of names and definitions`))
	}
	for decoder.More() {
		if len(*n) == limits.Indexes {
			return validate.TooManyIndexes()
		}
		var definition indexDefinition
		token, err := decoder.Token()
		if err = cmp.Or(err, decodeValue(decoder, reflect.ValueOf(&definition).Elem())); err != nil {
			return err
		}
		name, _ := token.(string)
		*n = append(*n, &pb.NamedIndex{Name: name, Definition: definition.message()})
	}
	_, err := decoder.Token()
	return err
}

// DecodeIndexes reads the "indexes" of a tenant's creation from one JSON value, for a program that has them in a file.
func DecodeIndexes(value []byte) ([]*pb.NamedIndex, error) {
	var indexes namedIndexes
	err := indexes.decode(json.NewDecoder(bytes.NewReader(value)))
	return indexes, err
}

func putIndex(in *input) *pb.Request {
	var body indexDefinition
	in.decode(smallBody, &body)
	return &pb.Request{Body: &pb.Request_PutIndex{PutIndex: &pb.PutIndexRequest{
		Tenant: in.text(tenantParameter), Name: in.text(indexParameter), Definition: body.message(),
		IdempotencyKey: pb.NilIfEmpty(in.text(indexKeyParameter)),
	}}}
}

func answerPutIndex(w *plain.Answer, _ *input, response *pb.Response) {
	status := http.StatusOK
	if response.GetPutIndex().GetCreated() {
		status = http.StatusCreated
	}
	showPlace(w, response.GetPutIndex().GetMade())
	respondJSON(w, status, JSON(response.GetPutIndex().GetIndex()))
}

func answerDeleteIndex(w *plain.Answer, _ *input, response *pb.Response) {
	showPlace(w, response.GetDone().GetMade())
	respondJSON(w, http.StatusOK, []byte("{}"))
}

func withPlace(s shape) shape { return withHeaders(s, tokenHeader, epochHeader, seqHeader) }

// showPlace lets the caller's reads wait for a change of an index.
func showPlace(w *plain.Answer, made *pb.CommitResponse) {
	if made != nil {
		showPrefix(w, made.Token, made.Epoch, made.Seq)
	}
}

func getIndex(in *input) *pb.Request {
	in.refuse(validate.IndexName(in.text(indexParameter)))
	return getTenant(in)
}

func answerIndex(w *plain.Answer, in *input, response *pb.Response) {
	name := in.text(indexParameter)
	if x := response.GetTenant().Index(name); x != nil {
		respondJSON(w, http.StatusOK, JSON(x))
	} else {
		addProblem(w, in.method, pb.NoSuchIndex(name))
	}
}

func answerIndexes(w *plain.Answer, _ *input, response *pb.Response) {
	respondJSON(w, http.StatusOK, JSON(&pb.Indexes{Items: response.GetTenant().GetIndexes()}))
}

func deleteIndex(in *input) *pb.Request {
	return &pb.Request{Body: &pb.Request_DeleteIndex{DeleteIndex: &pb.DeleteIndexRequest{
		Tenant: in.text(tenantParameter), Name: in.text(indexParameter),
		IdempotencyKey: pb.NilIfEmpty(in.text(indexKeyParameter)),
	}}}
}

func queryIndex(in *input) *pb.Request {
	request := listRecords(in)
	request.GetList().Index, request.GetList().Eq = new(in.text(indexParameter)), pb.NilIfEmpty(in.text(eqParameter))
	return request
}
