package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"iter"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Status returns the state of the region that answers. Use [Client.In] to choose it.
func (c *Client) Status(ctx context.Context, request *pb.StatusRequest) (*pb.StatusResponse, error) {
	request = cmp.Or(request.CloneVT(), &pb.StatusRequest{})
	request.EitherRegion = c.pin == 0
	response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_Status{Status: request}})
	return response.GetStatus(), err
}

// Digest scans the region's records, ownership and ledger. Regions that have converged agree on it.
func (c *Client) Digest(ctx context.Context, request *pb.DigestRequest) (*pb.DigestResponse, error) {
	response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_Digest{Digest: request}})
	return response.GetDigest(), err
}

// Routes returns where the region keeps each shard.
func (c *Client) Routes(ctx context.Context) (*pb.RoutesResponse, error) {
	response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_Routes{Routes: &pb.RoutesRequest{}}})
	return response.GetRoutes(), err
}

// Nodes returns the region's members.
func (c *Client) Nodes(ctx context.Context) ([]*pb.Node, error) {
	response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_ListNodes{ListNodes: &pb.ListNodesRequest{}}})
	return response.GetListNodes().GetItems(), err
}

// ChangeNode adds, drains or removes a member of the region. Each of those names the state that is wanted, so the call
// goes on through another node if its own dies. A removal that had been made by then ends in [ErrNotFound], with an
// unknown outcome.
func (c *Client) ChangeNode(ctx context.Context, request *pb.ChangeNodeRequest) error {
	_, err := c.Do(ctx, &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: request}})
	return err
}

// FinishUpgrade raises the cluster's feature level to that of its nodes' binaries, after which they cannot go back to
// an earlier release. The new features can be used a moment later, when the status shows the new level.
func (c *Client) FinishUpgrade(ctx context.Context) error {
	_, err := c.Do(ctx, &pb.Request{Body: &pb.Request_FinishUpgrade{FinishUpgrade: &pb.FinishUpgradeRequest{}}})
	return err
}

// CreateCredential is [Client.PutCredential] with a new random secret. The secret is returned even with an
// error, since the credential may exist all the same.
func (c *Client) CreateCredential(ctx context.Context, name, role, tenant string) (secret string, err error) {
	secret = newSecret()
	return secret, c.PutCredential(ctx, name, role, tenant, secret)
}

// PutCredential makes the secret a bearer token of the role "admin", "application", "reader" or "tenant", in
// place of any earlier one of that name. Only the last role takes a tenant. The secret's hash is
// sent, never the secret. It must have at least 20 characters, and should be random.
func (c *Client) PutCredential(ctx context.Context, name, role, tenant, secret string) error {
	_, err := c.putCredential(ctx, name, role, tenant, secret)
	return err
}

// RotateCredential is [Client.CreateCredential] for a name that has a secret. The end of that one is provisional as in
// [Client.EndCredential].
func (c *Client) RotateCredential(
	ctx context.Context, name, role, tenant string,
) (secret string, provisional bool, err error) {
	secret = newSecret()
	provisional, err = c.putCredential(ctx, name, role, tenant, secret)
	return secret, provisional, err
}

// shortestSecret is what the HTTP interface demands. A node that is sent only the hash cannot check it.
const shortestSecret = 20

func newSecret() string { return "hp_" + rand.Text() }

func (c *Client) putCredential(ctx context.Context, name, role, tenant, secret string) (provisional bool, err error) {
	if len(secret) < shortestSecret {
		return false, pb.Errorf(pb.Code_CODE_INVALID,
			"a secret must have at least %d characters; to get a random one, use CreateCredential", shortestSecret)
	}
	hash := sha256.Sum256([]byte(secret))
	credential := &pb.Credential{Name: name, Role: role, Tenant: tenant, SecretHash: hash[:]}
	response, err := c.Do(ctx, &pb.Request{
		Body: &pb.Request_PutCredential{PutCredential: &pb.PutCredentialRequest{Credential: credential}},
	})
	return response.GetDone().GetProvisional(), err
}

// RevokeCredential is [Client.EndCredential] for a caller that tells each region itself.
func (c *Client) RevokeCredential(ctx context.Context, name string) error {
	_, err := c.EndCredential(ctx, name)
	return err
}

// EndCredential revokes a credential, also for connections that are open. Its name cannot be used again. The revocation
// is provisional if the other region has not recorded it: that region may still honour the secret, and so may this one
// if it loses its disks. Repeat it until it is not.
func (c *Client) EndCredential(ctx context.Context, name string) (provisional bool, err error) {
	response, err := c.Do(ctx, &pb.Request{
		Body: &pb.Request_RevokeCredential{RevokeCredential: &pb.RevokeCredentialRequest{Name: name}},
	})
	return response.GetDone().GetProvisional(), err
}

// Credentials returns the credentials that the region knows, revoked ones included.
func (c *Client) Credentials(ctx context.Context) (all []*pb.Credential, _ error) {
	for q := (&pb.ListCredentialsRequest{Limit: limits.PageItems}); ; {
		page, err := c.listCredentials(ctx, q)
		if err != nil {
			return nil, err
		}
		all = append(all, page.Items...)
		if page.Next == "" {
			return all, nil
		}
		q = &pb.ListCredentialsRequest{Cursor: page.Next, Limit: q.Limit}
	}
}

// CredentialsNamed is Credentials for one name, and so returns one or none.
func (c *Client) CredentialsNamed(ctx context.Context, name string) ([]*pb.Credential, error) {
	page, err := c.listCredentials(ctx, &pb.ListCredentialsRequest{Name: name})
	return page.GetItems(), err
}

func (c *Client) listCredentials(ctx context.Context, q *pb.ListCredentialsRequest) (*pb.ListCredentialsResponse, error) {
	response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_ListCredentials{ListCredentials: q}})
	return response.GetListCredentials(), err
}

// askingForAllIfRefused wraps the end of a call for a page of credentials. A node of 0.3.0 takes only the request for all.
func (c *Client) askingForAllIfRefused(spec Call) func(Result) {
	return func(first Result) {
		if first.Err.GetCode() != pb.Code_CODE_INVALID {
			spec.Done(first)
			return
		}
		all := spec
		all.Request = &pb.Request{Body: &pb.Request_ListCredentials{ListCredentials: &pb.ListCredentialsRequest{}}}
		all.Done = func(r Result) {
			if r.Err == nil {
				page := spec.Request.GetListCredentials().Page(r.Response.GetListCredentials())
				r.Response.Body = &pb.Response_ListCredentials{ListCredentials: page}
			}
			spec.Done(r)
		}
		go c.Send(all)
	}
}

// Audit yields the region's record of operators' actions, newest first.
func (c *Client) Audit(ctx context.Context) iter.Seq2[*pb.AuditRecord, error] {
	return pages(func(cursor string) ([]*pb.AuditRecord, string, error) {
		request := &pb.ListAuditRequest{Cursor: cursor, Limit: limits.PageItems}
		response, err := c.Do(ctx, &pb.Request{Body: &pb.Request_ListAudit{ListAudit: request}})
		return response.GetListAudit().GetItems(), response.GetListAudit().GetNext(), err
	})
}
