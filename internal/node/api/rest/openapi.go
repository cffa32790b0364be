package rest

import (
	"encoding/json"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

const schemaPrefix = "#/components/schemas/"

// OpenAPI returns the document that describes the routes. The types of the clients in sdk are generated from it.
func OpenAPI() []byte {
	schemas := huma.NewMapRegistry(schemaPrefix, huma.DefaultSchemaNamer)
	document := &huma.OpenAPI{
		OpenAPI: "3.1.0",
		Info: &huma.Info{Title: "Homeport", Version: "1",
			Description: "JSON records of many tenants, each written in one region and read in both. " +
				"Any node answers for its region. A request with the header `Homeport-Cluster: NAME` is answered 421 " +
				"by a node of any other cluster. Every answer has the header `Homeport-Request-Id`, and every request " +
				"may have W3C's `traceparent`."},
		Components: &huma.Components{
			Schemas:         schemas,
			SecuritySchemes: map[string]*huma.SecurityScheme{"bearer": {Type: "http", Scheme: "bearer"}},
		},
		Security: []map[string][]string{{"bearer": {}}},
	}
	refusals := describeRefusals(schemas)
	refusals["431"] = &huma.Response{Description: "The path, the query and the headers are too long together."}
	for _, r := range allRoutes() {
		operation := &huma.Operation{Method: r.method, Path: r.path, OperationID: r.id, Summary: r.summary,
			Parameters: r.parameters, Responses: maps.Clone(refusals)}
		if r.takes != nil {
			schema := schemas.Schema(reflect.TypeOf(r.takes), true, "")
			operation.RequestBody = &huma.RequestBody{
				Required: schema.Ref == "" || len(schemas.SchemaFromRef(schema.Ref).Required) > 0,
				Content:  map[string]*huma.MediaType{jsonType: {Schema: schema}},
			}
			if r.method == http.MethodPatch {
				operation.RequestBody.Content["application/merge-patch+json"] = &huma.MediaType{Schema: schema}
			}
		}
		for status, describe := range r.gives {
			response := describe(schemas)
			response.Description = http.StatusText(status)
			operation.Responses[strconv.Itoa(status)] = response
		}
		document.AddOperation(operation)
	}
	encoded, err := json.Marshal(document)
	if err != nil {
		panic(err) // The routes are constants.
	}
	return encoded
}

func describeRefusals(schemas huma.Registry) map[string]*huma.Response {
	schema := schemas.Schema(reflect.TypeFor[problem](), true, "")
	code := schemas.SchemaFromRef(schema.Ref).Properties["code"]
	names := map[int][]string{}
	for _, c := range slices.Sorted(maps.Keys(statuses)) {
		names[statuses[c]] = append(names[statuses[c]], c.Name())
		code.Enum = append(code.Enum, c.Name())
	}
	refusals := map[string]*huma.Response{}
	for status, codes := range names {
		refusals[strconv.Itoa(status)] = &huma.Response{
			Description: strings.Join(codes, ", "), Content: map[string]*huma.MediaType{problemType: {Schema: schema}},
		}
	}
	return refusals
}

// shape describes an answer.
type shape func(huma.Registry) *huma.Response

func described(schema *huma.Schema) *huma.Response {
	return &huma.Response{Content: map[string]*huma.MediaType{jsonType: {Schema: schema}}}
}

func nothing(huma.Registry) *huma.Response { return &huma.Response{} }

func anyDocument(huma.Registry) *huma.Response { return described(documentSchema()) }

func documentSchema() *huma.Schema { return &huma.Schema{Description: "Any JSON document."} }

func goType(value any) shape {
	return func(schemas huma.Registry) *huma.Response {
		return described(schemas.Schema(reflect.TypeOf(value), true, ""))
	}
}

func message(m proto.Message) shape {
	return func(schemas huma.Registry) *huma.Response {
		return described(messageSchema(schemas, m.ProtoReflect().Descriptor()))
	}
}

// withNext adds a page's cursor to an object that is the answer of only one route.
func withNext(s shape) shape {
	return func(schemas huma.Registry) *huma.Response {
		response := s(schemas)
		page := schemas.SchemaFromRef(response.Content[jsonType].Schema.Ref)
		page.Properties["next"] = &huma.Schema{Type: "string", Nullable: true}
		page.Required = append(page.Required, "next")
		return response
	}
}

func withHeaders(s shape, names ...string) shape {
	return func(schemas huma.Registry) *huma.Response {
		response := s(schemas)
		response.Headers = map[string]*huma.Param{}
		for _, name := range names {
			response.Headers[name] = &huma.Param{Schema: &huma.Schema{Type: "string"}}
		}
		return response
	}
}

// messageSchema describes what appendMessage writes.
func messageSchema(schemas huma.Registry, message protoreflect.MessageDescriptor) *huma.Schema {
	if message == (&pb.Op{}).ProtoReflect().Descriptor() {
		return schemas.Schema(reflect.TypeFor[op](), true, "")
	}
	name := string(message.Name())
	if schemas.Map()[name] == nil {
		object := &huma.Schema{Type: "object", Properties: map[string]*huma.Schema{}}
		schemas.Map()[name] = object
		for _, m := range membersOf(message) {
			object.Properties[m.name] = memberSchema(schemas, m)
			if m.field.IsList() {
				object.Properties[m.name] = &huma.Schema{Type: "array", Items: object.Properties[m.name]}
			}
			if !m.optional {
				object.Required = append(object.Required, m.name)
			}
		}
	}
	return &huma.Schema{Ref: schemaPrefix + name}
}

// choices are the values of the strings by which a program tells one kind of item from another.
var choices = map[protoreflect.FullName][]any{
	"homeport.v1.Change.kind":        {pb.ChangeReset, pb.ChangeRecords, pb.ChangeWrite, pb.ChangeDeleted},
	"homeport.v1.Index.state":        {pb.IndexBuilding, pb.IndexReady, pb.IndexFailed},
	"homeport.v1.StrandedWrite.kind": {pb.KindWrite, pb.KindCreation},
}

func memberSchema(schemas huma.Registry, m member) *huma.Schema {
	switch m.field.Kind() {
	case protoreflect.MessageKind:
		return messageSchema(schemas, m.field.Message())
	case protoreflect.BytesKind:
		return documentSchema()
	case protoreflect.StringKind:
		return &huma.Schema{Type: "string", Nullable: m.nullable, Enum: choices[m.field.FullName()]}
	case protoreflect.EnumKind:
		schema := &huma.Schema{Type: "string", Nullable: m.nullable}
		if m.nullable {
			schema.Enum = []any{nil}
		}
		for value := range each(m.field.Enum().Values()) {
			if value.Number() != 0 {
				schema.Enum = append(schema.Enum, enumName(m.field.Enum(), value.Number()))
			}
		}
		return schema
	case protoreflect.BoolKind:
		return &huma.Schema{Type: "boolean"}
	case protoreflect.DoubleKind:
		return &huma.Schema{Type: "number"}
	}
	if m.hex {
		return &huma.Schema{Type: "string"}
	}
	return &huma.Schema{Type: "integer", Format: "int64", Nullable: m.nullable}
}
