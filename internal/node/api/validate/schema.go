package validate

import (
	"slices"

	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"
)

// PublishedSchema returns the program's descriptors as the .proto files have them. There the conditions are optional,
// so that a caller's library sends an empty one. The Go types are generated without that word.
func PublishedSchema() *protoregistry.Files {
	all := &descriptorpb.FileDescriptorSet{}
	for registered := range protoregistry.GlobalFiles.RangeFiles {
		file := protodesc.ToFileDescriptorProto(registered)
		for _, message := range file.MessageType {
			markConditions(registered.Package().Append(protoreflect.Name(message.GetName())), message)
		}
		all.File = append(all.File, file)
	}
	files, err := protodesc.NewFiles(all)
	if err != nil {
		panic(err)
	}
	return files
}

func markConditions(name protoreflect.FullName, message *descriptorpb.DescriptorProto) {
	for _, field := range message.Field {
		if slices.Contains(conditions, name.Append(protoreflect.Name(field.GetName()))) {
			field.Proto3Optional = new(true)
			field.OneofIndex = new(int32(len(message.OneofDecl)))
			alone := &descriptorpb.OneofDescriptorProto{Name: new("_" + field.GetName())}
			message.OneofDecl = append(message.OneofDecl, alone)
		}
	}
}
