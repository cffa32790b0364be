package rest

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/danielgtaylor/huma/v2"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// awkward would be changed by any re-encoding.
const awkward = "{ \"b\": \"<&>\\u00e9\u2028\",\n\"a\": 1.50e+2 }"

// populate sets every field of a message.
func populate(message protoreflect.Message) {
	if o, is := message.Interface().(*pb.Op); is { // Its fields exclude each other.
		o.Key, o.IfMatch, o.IfAbsent = "key", new("etag"), true
		o.Add, o.If = &pb.Add{Path: "/n", Min: new(int64(-1)), Max: new(int64(1))}, []byte(`{"/a": 1}`)
		return
	}
	for field := range each(message.Descriptor().Fields()) {
		value := message.NewField(field)
		if field.IsList() {
			value = value.List().NewElement()
		}
		switch field.Kind() {
		case protoreflect.MessageKind:
			populate(value.Message())
		case protoreflect.StringKind:
			value = protoreflect.ValueOf("text")
			if allowed := choices[field.FullName()]; allowed != nil {
				value = protoreflect.ValueOf(allowed[0])
			}
		case protoreflect.BytesKind:
			value = protoreflect.ValueOf([]byte(awkward))
		case protoreflect.EnumKind:
			value = protoreflect.ValueOfEnum(1)
		case protoreflect.Uint64Kind:
			value = protoreflect.ValueOf(uint64(7))
		}
		if field.IsList() {
			message.Mutable(field).List().Append(value)
		} else {
			message.Set(field, value)
		}
	}
}

func TestEveryMessageRendersAsItsSchemaSays(t *testing.T) {
	for field := range each((&pb.Response{}).ProtoReflect().Descriptor().Oneofs().ByName("body").Fields()) {
		schemas := huma.NewMapRegistry(schemaPrefix, huma.DefaultSchemaNamer)
		schema := messageSchema(schemas, field.Message())
		for _, s := range schemas.Map() {
			s.AdditionalProperties = false
			s.PrecomputeMessages()
		}
		message := (&pb.Response{}).ProtoReflect().Mutable(field).Message()
		populate(message)
		text := appendMessage(nil, message)
		var parsed any
		if err := json.Unmarshal(text, &parsed); err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		var result huma.ValidateResult
		huma.Validate(schemas, schema, huma.NewPathBuffer(nil, 0), huma.ModeReadFromServer, parsed, &result)
		if len(result.Errors) > 0 {
			t.Errorf("%s: %v", text, result.Errors)
		}
	}
}

func TestLedgerItemKeepsDocumentsAndShowsAbsenceAsNull(t *testing.T) {
	op := &pb.StrandedOp{Key: "k", Value: []byte(awkward)}
	if got, want := string(appendMessage(nil, op.ProtoReflect())), `{"key":"k","before":null,"value":`+awkward+`,"current":null}`; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func FuzzString(f *testing.F) {
	f.Add("\"\\\x00\n\xff é")
	f.Fuzz(func(t *testing.T, s string) {
		var back string
		if text := appendString(nil, s); json.Unmarshal(text, &back) != nil || back != strings.ToValidUTF8(s, "\uFFFD") {
			t.Errorf("%q became %s", s, text)
		}
	})
}

func TestEveryCodeHasAStatus(t *testing.T) {
	if len(statuses) != len(pb.Code_name)-1 {
		t.Error("some code has no status")
	}
}

func TestARecordIsRenderedAsItsDescriptionSays(t *testing.T) {
	r := &pb.Record{Key: "order-1", Value: []byte(`{"a": 1}`), Etag: "e"}
	if got, want := JSON(r), appendMembers(nil, r.ProtoReflect()); string(got) != string(want) {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestTheDirectorysWaitIsNotShardZeros(t *testing.T) {
	for want, wait := range map[string]*pb.Wait{`"shard":null`: {}, `"shard":0`: {Shard: new(uint32(0))}} {
		if got := string(JSON(wait)); !strings.Contains(got, want) {
			t.Errorf("%s lacks %s", got, want)
		}
	}
}
