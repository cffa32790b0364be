package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/dynamicpb"

	"tidewell.dev/homeport/internal/node/auth"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
)

func TestNothingEmptyIsTakenForAbsentOverHTTP(t *testing.T) {
	s, _ := start(t, answering(func(*pb.Request) *pb.Response {
		return pb.Errorf(pb.Code_CODE_FENCED, "on cue").Response()
	}))
	expect := func(want int, requests ...string) {
		for _, text := range requests {
			words := append(strings.Fields(text), "")
			answer := serveHTTP(s, httptest.NewRequest(words[0], words[1], strings.NewReader(words[2])))
			if answer.Code != want {
				t.Errorf("%s got %d: %s", text, answer.Code, answer.Body)
			}
		}
	}
	expect(http.StatusBadRequest,
		"GET /v1/changes?tenant=", "GET /v1/changes?partition=", "GET /v1/changes?limit=", "GET /v1/tenants?owner=",
		"GET /v1/stranded?tenant=", "GET /v1/stranded?state=", "GET /v1/stranded?kind=",
		"GET /v1/stranded/summary?tenant=", "GET /v1/tenants/acme/records?start=", "GET /v1/tenants/acme/records?end=",
		`POST /v1/tenants/acme/commits {"ops":[{"delete":"k"}],"resolves":[]}`,
		`POST /v1/tenants/acme/commits {"ops":[{"delete":"k","check":null}]}`)
	expect(http.StatusServiceUnavailable,
		"GET /v1/changes?cursor=", "GET /v1/tenants/acme/records?prefix=&cursor=",
		`POST /v1/tenants/acme/commits {"ops":[{"put":"k","value":null}]}`,
		`PUT /v1/tenants/acme/quota {"max_bytes":null}`)
}

// reflectedSchema is what a tool such as grpcurl learns from a node.
func reflectedSchema(t *testing.T, s *Server) *protoregistry.Files {
	stream := must(reflectionpb.NewServerReflectionClient(dial(t, s)).ServerReflectionInfo(t.Context()))
	ask := &reflectionpb.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "homeport.v1.Homeport"}
	if err := stream.Send(&reflectionpb.ServerReflectionRequest{MessageRequest: ask}); err != nil {
		t.Fatal(err)
	}
	all := &descriptorpb.FileDescriptorSet{}
	for _, encoded := range must(stream.Recv()).GetFileDescriptorResponse().GetFileDescriptorProto() {
		file := &descriptorpb.FileDescriptorProto{}
		if err := proto.Unmarshal(encoded, file); err != nil {
			t.Fatal(err)
		}
		all.File = append(all.File, file)
	}
	return must(protodesc.NewFiles(all))
}

func TestAnEmptyGuardFromAStockProtobufLibraryIsRefused(t *testing.T) {
	s, _ := start(t, answering(func(*pb.Request) *pb.Response {
		return pb.Errorf(pb.Code_CODE_FENCED, "on cue").Response()
	}))
	commit := must(dynamicpb.NewTypes(reflectedSchema(t, s)).FindMessageByName("homeport.v1.CommitRequest"))
	for text, want := range map[string]pb.Code{
		`ops {key: "k"}`:                     pb.Code_CODE_FENCED,
		`ops {key: "k" if_match: ""}`:        pb.Code_CODE_INVALID,
		`ops {key: "k" if: ""}`:              pb.Code_CODE_INVALID,
		`ops {key: "k"} idempotency_key: ""`: pb.Code_CODE_INVALID,
	} {
		request := commit.New().Interface()
		if err := prototext.Unmarshal([]byte(`tenant: "acme" `+text), request); err != nil {
			t.Fatal(err)
		}
		ctx := bearing(t, adminToken)
		err := dial(t, s).Invoke(ctx, pb.Homeport_Commit_FullMethodName, request, &pb.CommitResponse{})
		if codeOf(err) != want {
			t.Errorf("%s got %v", text, err)
		}
	}
}

// In the schema of release 0.2.0 no text is optional, so a library does not send an empty one.
func TestAnEmptyGuardFromTheSecondReleasesSchemaIsRefused(t *testing.T) {
	knownissue.Expect(t, 930, "it has the very bytes of an operation with no guard")
	file := protodesc.ToFileDescriptorProto((&pb.Op{}).ProtoReflect().Descriptor().ParentFile())
	for _, message := range file.MessageType {
		if message.GetName() == "Op" {
			message.OneofDecl = nil
			for _, field := range message.Field {
				field.Proto3Optional, field.OneofIndex = nil, nil
			}
		}
	}
	schema := must(protodesc.NewFile(file, protoregistry.GlobalFiles)).Messages().ByName("Op")
	encode := func(text string) string {
		op := dynamicpb.NewMessage(schema)
		must(0, prototext.Unmarshal([]byte(text), op))
		return string(must(proto.Marshal(op)))
	}
	if encode(`key: "k" if_match: ""`) == encode(`key: "k"`) {
		t.Error("it has the very bytes of an operation with no guard")
	}
}

func TestAnEmptyGuardInAGoStructIsRefused(t *testing.T) {
	s, _ := start(t, &script{})
	request := &pb.Request{}
	if err := prototext.Unmarshal([]byte(`commit {tenant: "acme" ops {key: "k" if_match: ""}}`), request); err != nil {
		t.Fatal(err)
	}
	if _, refusal := s.admitEncoded(&pb.Credential{Role: auth.Admin}, must(request.MarshalVT())); refusal == nil {
		t.Error("a delete with an empty ETag was admitted")
	}
}
