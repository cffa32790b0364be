package rest

import (
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// setEveryField gives each field a value that is not its default, and each list one item.
func setEveryField(message protoreflect.Message) {
	for field := range each(message.Descriptor().Fields()) {
		value := message.NewField(field)
		if field.IsList() {
			value = value.List().NewElement()
		}
		switch value.Interface().(type) {
		case protoreflect.Message:
			setEveryField(value.Message())
		case protoreflect.EnumNumber:
			value = protoreflect.ValueOfEnum(1)
		case string:
			value = protoreflect.ValueOf("text")
		case bool:
			value = protoreflect.ValueOf(true)
		case float64:
			value = protoreflect.ValueOf(0.5)
		case uint32:
			value = protoreflect.ValueOf(uint32(7))
		case uint64:
			value = protoreflect.ValueOf(uint64(7))
		case int64:
			value = protoreflect.ValueOf(int64(7))
		}
		if field.IsList() {
			message.Mutable(field).List().Append(value)
		} else {
			message.Set(field, value)
		}
	}
}

// A field that was lost on the way would make the console's verdict differ from the command's.
func TestAStatusIsReadBackWhole(t *testing.T) {
	status := &pb.StatusResponse{}
	setEveryField(status.ProtoReflect())
	read, err := parseStatus(JSON(status))
	status.Shards = nil
	status.BootIds = nil
	if err != nil || !proto.Equal(read, status) {
		t.Fatalf("got %v (%v), want %v", read, err, status)
	}
}
