package rest

import (
	"iter"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// An answer's JSON is its protobuf message, field for field: numbers as numbers, enums by their short
// names, and bytes, which are always documents, spliced in as they were saved. Neither encoding/json,
// which compacts a document, nor protojson, which quotes 64-bit numbers, can do that. The same
// description of each message gives its schema in the OpenAPI document.

// Where JSON differs from protobuf.
var (
	renamed = map[protoreflect.FullName]string{"homeport.v1.Tenant.name": "tenant"}
	hidden  = set("Credential.secret_hash", "Credential.tenant_creation", "Tenant.creation", "Tenant.numbers",
		"Operation.creation", "Tenant.first_epoch", "Credential.tenant_first_epoch", "Operation.first_epoch",
		"Done.made", "StatusResponse.boot_ids", "Change.tenants", "ChangesResponse.unix_ms",
		"Tenant.created", "StrandedWrite.remade_by", "Change.first_made_unix_ms")
	// omittedIfEmpty are fields that only some answers have.
	omittedIfEmpty = set("Done.provisional", "Tenant.history",
		"Tenant.indexes", "Tenant.index_bytes", "Index.detail", "Index.keys",
		"CommitResponse.etag", "Credential.tenant", "DigestResponse.by_tenant",
		"StatusResponse.shards", "StrandedWrite.resolved_by", "StrandedWrite.resolved_unix_ms", "StrandedWrite.before_unknown",
		"StrandedWrite.force_refusal",
		"StrandedWrite.conflict_key", "StrandedWrite.home", "StrandedWrite.before_omitted", "StrandedWrite.current_omitted",
		"StrandedWrite.current_digest", "StrandedWrite.emptied", "StrandedWrite.made", "StrandedOp.null_documents",
		"StrandedWrite.outcome_unknown", "StrandedWrite.incomplete", "StrandedWrite.may_be_in_force", "StrandedOp.if_match", "StrandedOp.if_absent",
		"GetResponse.unconfirmed", "GetManyResponse.unconfirmed", "ListResponse.unconfirmed", "Tenant.unconfirmed",
		"ReadLogResponse.unconfirmed", "ChangesResponse.unconfirmed", "Error.unconfirmed", "DigestResponse.unconfirmed",
		"Operation.purged", "LogEntry.erased", "DigestResponse.differing_replicas", "DigestResponse.unread_replicas",
		"Change.epoch", "Change.seq", "Change.token", "Change.ops", "Change.unix_ms", "Change.by", "Change.replay_of",
		"Change.expired", "LogEntry.expired", "ChangesResponse.damaged",
		"Record.value", "Record.etag", "Record.absent",
		"StrandedWrite.resolves", "StrandedSummary.unjudged", "StrandedSummary.superseded",
		"Operation.conflicting", "Operation.tenant", "Tenant.token",
		"CommitResponse.results", "OpResult.value", "StrandedWrite.asked",
		"Loss.cleared_by", "Loss.cleared_unix_ms", "LogEntry.tenant", "LogEntry.epoch", "LogEntry.seq", "LogEntry.ops", "LogEntry.tenants")
)

func set(names ...protoreflect.FullName) map[protoreflect.FullName]bool {
	members := map[protoreflect.FullName]bool{}
	for _, name := range names {
		members["homeport.v1."+name] = true
	}
	return members
}

// member is one member of a JSON object.
type member struct {
	field    protoreflect.FieldDescriptor
	name     string
	optional bool
	// nullable: an empty document, an unspecified enum, the cursor after the last page and an unset number are null,
	// unless they are left out. The feed has no last page.
	nullable bool
	// hex: the number is only ever compared, and JavaScript would round it. So it is shown as a string.
	hex bool
}

var memberCache sync.Map

func membersOf(message protoreflect.MessageDescriptor) []member {
	if cached, ok := memberCache.Load(message); ok {
		return cached.([]member)
	}
	var members []member
	for field := range each(message.Fields()) {
		m := member{field: field, name: string(field.Name()), optional: omittedIfEmpty[field.FullName()]}
		m.nullable = field.Kind() == protoreflect.BytesKind || field.Kind() == protoreflect.EnumKind ||
			m.name == "next" || field.HasOptionalKeyword()
		m.nullable = m.nullable && !m.optional && field.FullName() != "homeport.v1.ChangesResponse.next"
		m.hex = field.FullName() == "homeport.v1.CommitResponse.span"
		if name, ok := renamed[field.FullName()]; ok {
			m.name = name
		}
		if !hidden[field.FullName()] {
			members = append(members, m)
		}
	}
	memberCache.Store(message, members)
	return members
}

// JSON returns a message as the HTTP API shows it.
func JSON(message proto.Message) []byte { return appendMessage(nil, message.ProtoReflect()) }

func appendMessage(b []byte, message protoreflect.Message) []byte {
	if o, is := message.Interface().(*pb.Op); is {
		return appendOp(b, o)
	}
	if r, is := message.Interface().(*pb.Record); is && len(r.Value) > 0 {
		return appendRecord(b, r)
	}
	if c, is := message.Interface().(*pb.Change); is {
		return appendChange(b, c)
	}
	return appendMembers(b, message)
}

// appendRecord does what appendMembers would, without reflection. A page has up to a thousand.
func appendRecord(b []byte, r *pb.Record) []byte {
	b = appendString(append(b, `{"key":`...), r.Key)
	b = append(append(b, `,"value":`...), r.Value...)
	b = appendEscaped(append(b, `,"etag":"\"`...), r.Etag)
	return append(b, `\""}`...)
}

func appendMembers(b []byte, message protoreflect.Message) []byte {
	b = append(b, '{')
	for _, m := range membersOf(message.Descriptor()) {
		empty := (m.optional || m.nullable) && !message.Has(m.field)
		if empty && m.optional && isOpsOfWrite(message, m) {
			empty = false
		}
		if empty && m.optional {
			continue
		}
		b = appendName(b, m.name)
		switch {
		case empty:
			b = append(b, "null"...)
		case m.field.IsList():
			b = append(b, '[')
			for item := range each(message.Get(m.field).List()) {
				b = appendValue(appendComma(b), m, item)
			}
			b = append(b, ']')
		default:
			b = appendValue(b, m, message.Get(m.field))
		}
	}
	return append(b, '}')
}

// isOpsOfWrite is true of a member that a log's write always has, even one that only checked its records.
func isOpsOfWrite(message protoreflect.Message, m member) bool {
	entry, is := message.Interface().(*pb.LogEntry)
	return is && entry.Kind == pb.KindWrite && m.name == "ops"
}

func appendValue(b []byte, m member, value protoreflect.Value) []byte {
	switch m.field.Kind() {
	case protoreflect.MessageKind:
		return appendMessage(b, value.Message())
	case protoreflect.BytesKind:
		return append(b, value.Bytes()...)
	case protoreflect.StringKind:
		if m.name == "etag" {
			return appendString(b, quoteETag(value.String()))
		}
		return appendString(b, value.String())
	case protoreflect.EnumKind:
		return appendString(b, enumName(m.field.Enum(), value.Enum()))
	case protoreflect.BoolKind:
		return strconv.AppendBool(b, value.Bool())
	case protoreflect.DoubleKind:
		return strconv.AppendFloat(b, value.Float(), 'f', -1, 64)
	case protoreflect.Int64Kind, protoreflect.Sint64Kind, protoreflect.Int32Kind:
		return strconv.AppendInt(b, value.Int(), 10)
	}
	if m.hex {
		return append(strconv.AppendUint(append(b, '"'), value.Uint(), 16), '"')
	}
	return strconv.AppendUint(b, value.Uint(), 10)
}

// enumName returns the last word of a value's name, such as "east" for REGION_EAST.
func enumName(enum protoreflect.EnumDescriptor, number protoreflect.EnumNumber) string {
	value := enum.Values().ByNumber(number)
	if value == nil {
		return strconv.Itoa(int(number))
	}
	name := string(value.Name())
	return strings.ToLower(name[strings.LastIndexByte(name, '_')+1:])
}

// appendComma separates what comes next from what came before, if anything did.
func appendComma(b []byte) []byte {
	if last := b[len(b)-1]; last == '{' || last == '[' {
		return b
	}
	return append(b, ',')
}

func appendName(b []byte, name string) []byte {
	return append(append(append(appendComma(b), '"'), name...), '"', ':')
}

func appendString(b []byte, s string) []byte { return append(appendEscaped(append(b, '"'), s), '"') }

// appendEscaped appends what stands between the quotes of a string.
func appendEscaped(b []byte, s string) []byte {
	const hex = "0123456789abcdef"
	plain := 0
	for plain < len(s) && ' ' <= s[plain] && s[plain] < utf8.RuneSelf && s[plain] != '"' && s[plain] != '\\' {
		plain++
	}
	b = append(b, s[:plain]...)
	for _, c := range []byte(strings.ToValidUTF8(s[plain:], "\uFFFD")) {
		switch {
		case c == '"' || c == '\\':
			b = append(b, '\\', c)
		case c < ' ':
			b = append(b, '\\', 'u', '0', '0', hex[c>>4], hex[c&15])
		default:
			b = append(b, c)
		}
	}
	return b
}

// extend adds a member to the object at the end of b. An empty value is null.
func extend(b []byte, name, value string) []byte {
	b = appendName(b[:len(b)-1], name)
	if value == "" {
		return append(b, "null}"...)
	}
	return append(appendString(b, value), '}')
}

// each yields the items of one of protoreflect's lists.
func each[T any](list interface {
	Len() int
	Get(int) T
}) iter.Seq[T] {
	return func(yield func(T) bool) {
		for i := 0; i < list.Len() && yield(list.Get(i)); i++ {
		}
	}
}
