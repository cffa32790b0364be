package rest

import (
	"cmp"
	"crypto/rand"
	"net/http"
	"regexp"

	"github.com/danielgtaylor/huma/v2"

	"tidewell.dev/homeport/internal/node/api/plain"
	"tidewell.dev/homeport/internal/node/api/validate"
	"tidewell.dev/homeport/internal/node/auth"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

var (
	shardsParameter = inQuery("shards", "Include every shard's own status.", &huma.Schema{Type: "boolean"})
	shardParameter  = inQuery("shard", "Only this shard, with a digest for each of its tenants.", &huma.Schema{
		Type: "integer", Format: "int32", Minimum: new(0.0),
	})
	nodeParameter       = inPath("name", "The node's name.", nameSchema("east-3"))
	credentialParameter = inPath("name", "The credential's name.", nameSchema("checkout"))
)

func adminRoutes() []*route {
	return []*route{orRemote(&route{
		method: "GET", path: "/v1/status", id: "getStatus", summary: "The state of this region. Answered in every state.",
		parameters: []*parameter{shardsParameter}, gives: ok(message(&pb.StatusResponse{})), request: getStatus,
	}), verdictRoute(), {
		method: "GET", path: "/v1/whoami", id: "whoAmI", summary: "The name and role of the caller's token.",
		gives: ok(message(&pb.Credential{})), request: whoAmI,
	}, {
		method: "GET", path: "/v1/digest", id: "getDigest",
		summary:    "Scan the records, ownership, settings and ledger. Converged regions agree.",
		parameters: []*parameter{shardParameter}, gives: ok(message(&pb.DigestResponse{})), request: getDigest,
	}, {
		method: "GET", path: "/v1/routes", id: "getRoutes", summary: "Where this region keeps each shard.",
		gives: ok(message(&pb.RoutesResponse{})), request: getRoutes,
	}, {
		method: "PUT", path: "/v1/credentials/{name}", id: "putCredential",
		summary:    "Make a credential, or give one a new secret in place of the old.",
		parameters: []*parameter{credentialParameter}, takes: credentialToPut{}, gives: ok(goType(secret{})),
		request: putCredential, answer: answerSecret,
	}, {
		method: "DELETE", path: "/v1/credentials/{name}", id: "revokeCredential",
		summary:    "Revoke a credential. Its name cannot be used again.",
		parameters: []*parameter{credentialParameter}, gives: ok(message(&pb.Done{})), request: revokeCredential,
	}, {
		method: "GET", path: "/v1/audit", id: "listAudit", summary: "List operators' actions in this region.",
		parameters: []*parameter{limitParameter, cursorParameter}, gives: ok(message(&pb.ListAuditResponse{})),
		request: listAudit,
	}, {
		method: "GET", path: "/v1/credentials", id: "listCredentials", summary: "List credentials, without their secrets.",
		parameters: []*parameter{limitParameter, cursorParameter}, gives: ok(message(&pb.ListCredentialsResponse{})),
		request: func(in *input) *pb.Request {
			return &pb.Request{Body: &pb.Request_ListCredentials{ListCredentials: listCredentials(in)}}
		},
		answer: func(w *plain.Answer, in *input, response *pb.Response) {
			page := listCredentials(in).Page(response.GetListCredentials())
			respondJSON(w, http.StatusOK, appendMessage(nil, page.ProtoReflect()))
		},
	},
		orRemote(shortList("/v1/nodes", "listNodes", "List this region's nodes.",
			&pb.Request{Body: &pb.Request_ListNodes{ListNodes: &pb.ListNodesRequest{}}}, &pb.ListNodesResponse{})),
		changeNode("add", "Let a new node join this region.", nodeToAdd{}),
		changeNode("drain", "Move a node's copies to the others.", nil),
		changeNode("remove", "Take a node out of this region.", nil),
		{
			method: "POST", path: "/v1/upgrade/finish", id: "finishUpgrade",
			summary: "Raise the cluster's feature level to that of its binaries. There is no going back.",
			gives:   ok(message(&pb.Done{})), request: finishUpgrade,
		},
	}
}

func getStatus(in *input) *pb.Request {
	return &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{Shards: in.boolean(shardsParameter)}}}
}

func getDigest(in *input) *pb.Request {
	request := &pb.DigestRequest{}
	if shard := in.number(shardParameter, 31); shard != nil {
		request.Shard = new(uint32(*shard))
	}
	return &pb.Request{Body: &pb.Request_Digest{Digest: request}}
}

func whoAmI(*input) *pb.Request {
	return &pb.Request{Body: &pb.Request_WhoAmI{WhoAmI: &pb.WhoAmIRequest{}}}
}

func getRoutes(*input) *pb.Request {
	return &pb.Request{Body: &pb.Request_Routes{Routes: &pb.RoutesRequest{}}}
}

func finishUpgrade(*input) *pb.Request {
	return &pb.Request{Body: &pb.Request_FinishUpgrade{FinishUpgrade: &pb.FinishUpgradeRequest{}}}
}

type nodeToAdd struct {
	Peer string `json:"peer,omitempty" nullable:"true" doc:"The node's peer address. Not needed if it is running." example:"10.0.0.7:7102"`
}

func changeNode(change, summary string, takes any) *route {
	return &route{
		method: "POST", path: "/v1/nodes/{name}/" + change, id: change + "Node", summary: summary,
		parameters: []*parameter{nodeParameter}, takes: takes, gives: ok(message(&pb.Done{})),
		request: func(in *input) *pb.Request {
			var body nodeToAdd
			if takes != nil {
				in.decode(smallBody, &body)
			}
			return &pb.Request{
				Body: &pb.Request_ChangeNode{
					ChangeNode: &pb.ChangeNodeRequest{Name: in.text(nodeParameter), Change: change, Peer: body.Peer},
				},
			}
		},
	}
}

type credentialToPut struct {
	Role   string  `json:"role" enum:"admin,application,reader,tenant"`
	Tenant string  `json:"tenant,omitempty" nullable:"true" doc:"The one tenant that the role tenant may use."`
	Secret *string `json:"secret,omitempty" nullable:"true" pattern:"^[!-~]{20,256}$" doc:"The bearer token. Leave it out to get a random one."`
}

func (credentialToPut) TransformSchema(_ huma.Registry, s *huma.Schema) *huma.Schema {
	s.OneOf = []*huma.Schema{
		{
			Properties: map[string]*huma.Schema{"role": enumSchema(auth.Tenant), "tenant": nameSchema("acme")},
			Required:   []string{"tenant"},
		},
		{
			Properties: map[string]*huma.Schema{
				"role": enumSchema(auth.Admin, auth.Application, auth.Reader), "tenant": {Enum: []any{nil, ""}},
			},
		},
	}
	return s
}

var secretPattern = regexp.MustCompile(`^[!-~]{20,256}$`)

type secret struct {
	Secret      string `json:"secret" doc:"The bearer token. It is not kept, and cannot be shown again."`
	Provisional bool   `json:"provisional,omitempty" doc:"The other region has not yet recorded the end of the old secret."`
}

func putCredential(in *input) *pb.Request {
	var body credentialToPut
	in.decode(smallBody, &body)
	in.secret = *cmp.Or(body.Secret, new("hp_"+rand.Text()))
	in.refuse(validate.That(secretPattern.MatchString(in.secret), "a secret must be 20 to 256 visible ASCII characters"))
	hash := auth.HashOf(in.secret)
	return &pb.Request{Body: &pb.Request_PutCredential{PutCredential: &pb.PutCredentialRequest{Credential: &pb.Credential{
		Name: in.text(credentialParameter), Role: body.Role, Tenant: body.Tenant, SecretHash: hash[:]}}}}
}

func answerSecret(w *plain.Answer, in *input, response *pb.Response) {
	body := []byte("{}")
	if response.GetDone().GetProvisional() {
		body = []byte(`{"provisional":true}`)
	}
	respondJSON(w, http.StatusOK, extend(body, "secret", in.secret))
}

func revokeCredential(in *input) *pb.Request {
	return &pb.Request{
		Body: &pb.Request_RevokeCredential{RevokeCredential: &pb.RevokeCredentialRequest{Name: in.text(credentialParameter)}},
	}
}

func listCredentials(in *input) *pb.ListCredentialsRequest {
	return &pb.ListCredentialsRequest{Cursor: in.text(cursorParameter), Limit: in.limit()}
}

func listAudit(in *input) *pb.Request {
	return &pb.Request{
		Body: &pb.Request_ListAudit{ListAudit: &pb.ListAuditRequest{Cursor: in.text(cursorParameter), Limit: in.limit()}},
	}
}
