package api

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/metadata"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/types/known/emptypb"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

type describedParameter struct{ Name, In string }

// everyRoute returns the parameters of each "METHOD path": those of /openapi.json, and those that it leaves out.
func everyRoute(s *Server) map[string][]describedParameter {
	var document struct {
		Paths map[string]map[string]struct{ Parameters []describedParameter }
	}
	must(0, json.Unmarshal(serveHTTP(s, httptest.NewRequest(http.MethodGet, "/openapi.json", nil)).Body.Bytes(), &document))
	routes := map[string][]describedParameter{}
	for _, path := range strings.Fields("/ /console/app.js /healthz /readyz /metrics /openapi.json /debug/pprof/ /debug/pprof/profile /debug/pprof/trace") {
		routes["GET "+path] = nil
	}
	for path, operations := range document.Paths {
		for method, operation := range operations {
			routes[strings.ToUpper(method)+" "+regexp.MustCompile(`{\w+}`).ReplaceAllString(path, "east.0")] = operation.Parameters
		}
	}
	return routes
}

// Each route is tried with misspelt names, and with every name that only other routes take.
func TestEveryRouteRefusesWhatItWouldIgnore(t *testing.T) {
	backend := answering(func(*pb.Request) *pb.Response { return pb.Errorf(pb.Code_CODE_FENCED, "on cue").Response() })
	s, _ := start(t, backend)
	routes := everyRoute(s)
	names := map[describedParameter]bool{{"limt", "query"}: true, {"Limit", "query"}: true, {"Homeport-Durabilty", "header"}: true}
	for _, parameters := range routes {
		for _, p := range parameters {
			if p.In == "query" || strings.HasPrefix(p.Name, "Homeport-") {
				names[p] = true
			}
		}
	}
	for route, taken := range routes {
		method, path, _ := strings.Cut(route, " ")
		for p := range names {
			r := httptest.NewRequest(method, path, nil)
			if p.In == "query" {
				r.URL.RawQuery = p.Name + "=1"
			} else {
				r.Header.Set(p.Name, "1")
			}
			submitted := backend.submitted.Load()
			w := serveHTTP(s, r)
			refused := w.Code == http.StatusBadRequest && strings.Contains(w.Body.String(), `"code":"invalid"`) &&
				strings.Contains(w.Body.String(), `\"`+p.Name+`\" is not`) && backend.submitted.Load() == submitted
			if refused == slices.Contains(taken, p) {
				t.Fatalf("%s with the %s %s gave %d %.200s", route, p.In, p.Name, w.Code, w.Body)
			}
		}
	}
}

func TestEveryGRPCMethodRefusesMetadataThatItWouldIgnore(t *testing.T) {
	backend := answering(func(*pb.Request) *pb.Response { return record([]byte("1")) })
	s, _ := start(t, backend)
	conn := dial(t, s)
	// Over gRPC, durability is a field of the request.
	ctx := metadata.AppendToOutgoingContext(bearing(t, adminToken), "homeport-durability", "both")
	methods := []string{pb.Homeport_Exchange_FullMethodName, reflectionpb.ServerReflection_ServerReflectionInfo_FullMethodName}
	for _, method := range pb.Homeport_ServiceDesc.Methods {
		methods = append(methods, "/"+pb.Homeport_ServiceDesc.ServiceName+"/"+method.MethodName)
	}
	for _, method := range methods {
		err := conn.Invoke(ctx, method, &emptypb.Empty{}, &emptypb.Empty{})
		if codeOf(err) != pb.Code_CODE_INVALID || !strings.Contains(err.Error(), "homeport-durability") {
			t.Errorf("%s gave %v", method, err)
		}
	}
}
