package client_test

import (
	"testing"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A gateway sends its callers' requests as they are.
func TestAPageOfCredentialsIsCutFromAllThatAnOldNodeGives(t *testing.T) {
	east := stage(t, func(r *pb.Request) *pb.Response {
		if r.GetListCredentials().SizeVT() > 0 {
			return pb.Errorf(pb.Code_CODE_INVALID, "the request has a field that this node does not know").Response()
		}
		all := &pb.ListCredentialsResponse{Items: []*pb.Credential{{Name: "a"}, {Name: "b"}}}
		return &pb.Response{Body: &pb.Response_ListCredentials{ListCredentials: all}}
	})
	c, err := client.New(client.Config{East: []string{east[0].address}, Token: adminToken})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	first := &pb.Request{Body: &pb.Request_ListCredentials{ListCredentials: &pb.ListCredentialsRequest{Limit: 1}}}
	response, err := c.Do(t.Context(), first)
	if page := response.GetListCredentials(); err != nil || len(page.Items) != 1 || page.Next == "" {
		t.Errorf("the first page is %v: %v", page, err)
	}
}
