package validate

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// listBound is how many items a repeated field may have.
type listBound struct {
	most    int
	tooMany func() *pb.Error
}

// listBounds has every repeated field that a request can hold. The program does not start if one is missing.
var listBounds = map[protoreflect.FullName]*listBound{
	"homeport.v1.CommitRequest.ops":           {limits.CommitOps, TooManyOps},
	"homeport.v1.CommitRequest.resolves":      {limits.CommitResolves, TooManyResolves},
	"homeport.v1.GetManyRequest.keys":         {limits.PageItems, TooManyKeys},
	"homeport.v1.IndexDefinition.fields":      {limits.IndexFields, TooManyFields},
	"homeport.v1.CreateTenantRequest.indexes": {limits.Indexes, TooManyIndexes},
	"homeport.v1.MoveRequest.tenants":         {limits.MoveTenants, TooManyTenants},
	"homeport.v1.ClearLossesRequest.ids":      {limits.PageItems, TooManyLosses},
	"homeport.v1.VouchRequest.histories":      {mostHistories, tooManyHistories},
	"homeport.v1.FeedPlace.skipped":           {0, onlyForNodes},
}

var (
	requestDescriptor = (&pb.Request{}).ProtoReflect().Descriptor()
	requestShape      = shapeOf(requestDescriptor)
	idField           = requestDescriptor.Fields().ByName("id").Number()
	getField          = requestDescriptor.Fields().ByName("get").Number()
	listField         = requestDescriptor.Fields().ByName("list").Number()
	getManyField      = requestDescriptor.Fields().ByName("get_many").Number()
	commitField       = requestDescriptor.Fields().ByName("commit").Number()
	expiryField       = requestDescriptor.Fields().ByName("expiry").Number()
	bearerField       = requestDescriptor.Fields().ByName("bearer").Number()
)

// mostFieldNumbers bounds the numbers of the fields that a request can hold.
const mostFieldNumbers = 128

// mostLists bounds the repeated fields of one message.
const mostLists = 4

// shape is a message's descriptor, in a form that is quick to consult.
type shape struct {
	fields []fieldShape // by number
}

// fieldShape is zero for a field that this node does not know.
type fieldShape struct {
	name      string
	scalar    bool // one number or string
	condition bool
	message   *shape
	list      *listBound
	listPlace int // among the lists of its message
}

func (s *shape) field(number protowire.Number) *fieldShape {
	if int(number) < len(s.fields) {
		return &s.fields[number]
	}
	return &unknownField
}

var unknownField fieldShape

// isCondition reports whether a field is a guard, a bound or a filter, which the schema marks as optional text. One
// that is sent empty was meant to have a value.
func isCondition(field protoreflect.FieldDescriptor) bool {
	isText := field.Kind() == protoreflect.StringKind || field.Kind() == protoreflect.BytesKind
	return isText && field.HasOptionalKeyword()
}

func shapeOf(message protoreflect.MessageDescriptor) *shape {
	s := &shape{}
	lists := 0
	for i := range message.Fields().Len() {
		descriptor := message.Fields().Get(i)
		f := fieldShape{name: string(descriptor.Name()), condition: isCondition(descriptor), list: listBounds[descriptor.FullName()]}
		if descriptor.Cardinality() == protoreflect.Repeated && (f.list == nil || descriptor.IsPacked()) {
			panic(fmt.Sprintf("validate: the list %s has no bound, or is packed and cannot be counted", descriptor.FullName()))
		}
		if descriptor.Number() >= mostFieldNumbers {
			panic(fmt.Sprintf("validate: the field %s has too high a number", descriptor.FullName()))
		}
		if f.list != nil {
			f.listPlace = lists
			lists++
		}
		if lists > mostLists {
			panic(fmt.Sprintf("validate: the message %s has too many lists", message.FullName()))
		}
		if descriptor.Message() != nil {
			f.message = shapeOf(descriptor.Message())
		}
		f.scalar = f.list == nil && f.message == nil
		for len(s.fields) <= int(descriptor.Number()) {
			s.fields = append(s.fields, fieldShape{})
		}
		s.fields[descriptor.Number()] = f
	}
	return s
}
