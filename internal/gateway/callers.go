package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewell.dev/homeport/client"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/auth"
	"tidewell.dev/homeport/internal/system/clock"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// mostQuestions about new tokens are under way at once. That is all that strangers can put on the shared
	// connections.
	mostQuestions = 64
	// longestToken keeps those questions small. A credential's secret has 256 characters at most.
	longestToken = 512
	// reviewPeriod is how often each token is asked about again. One that was revoked and is no longer used is then
	// forgotten.
	reviewPeriod = 5 * time.Minute
	// streamReviewPeriod is how often that is done while a stream has the token: the time that any stranger has to show
	// one.
	streamReviewPeriod = limits.HeaderTime
)

var errUnknownToken = pb.Errorf(pb.Code_CODE_UNAUTHENTICATED, "the token is unknown or revoked; ask an admin for a new one")

// callers remembers whose each token is, from when a node first says so until a node refuses it.
//
// It grants nothing, since a node judges every request afresh. It lets the gateway turn strangers away on their
// headers, and share its memory between callers as a node does. It holds only valid tokens, and those that were valid
// at their last review, so the cluster's own limit on credentials bounds it.
type callers struct {
	nodes     *client.Client
	questions *semaphore.Weighted

	mu     sync.RWMutex
	byHash map[auth.Hash]*caller
}

type caller struct {
	token string
	// credential is named by the token's hash. Under its real name, the holder of a secret that has been rotated away
	// would have requests forwarded with the new secret.
	credential *pb.Credential
	// asked is when a node was last asked about the token. The callers' mutex guards it.
	asked time.Time
}

func newCallers(nodes *client.Client) *callers {
	return &callers{nodes: nodes, questions: semaphore.NewWeighted(mostQuestions), byHash: map[auth.Hash]*caller{}}
}

func (c *callers) find(hash auth.Hash) *caller {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.byHash[hash]
}

func (c *callers) named(name string) *caller { return c.find(auth.Hash([]byte(name))) }

func (c *callers) count() int {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return len(c.byHash)
}

func (c *callers) forget(refused *caller) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.byHash, auth.Hash(refused.credential.SecretHash))
}

// Credential is part of auth.Directory.
func (c *callers) Credential(hash auth.Hash) (_ *pb.Credential, trusted bool) {
	if known := c.find(hash); known != nil {
		return known.credential, true
	}
	return nil, true
}

// Learn is part of api.Upstream. A refusal is not remembered, so a new credential works as soon as the nodes have it.
func (c *callers) Learn(ctx context.Context, token string, hash auth.Hash) *pb.Error {
	switch {
	case c.find(hash) != nil:
		return nil
	case len(token) > longestToken || token == "":
		return errUnknownToken
	}
	ctx, cancel := context.WithTimeout(ctx, limits.GatewayHold)
	defer cancel()
	if c.questions.Acquire(ctx, 1) != nil {
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the gateway could not ask a node about this token in time; try again")
	}
	defer c.questions.Release(1)
	if c.find(hash) != nil { // another request with the same token was ahead in the queue
		return nil
	}
	return c.ask(ctx, token, false)
}

// ask has a node say whose a token is, and remembers the answer. If pinned, it asks only this region.
func (c *callers) ask(ctx context.Context, token string, pinned bool) *pb.Error {
	answered := make(chan client.Result, 1)
	c.nodes.Send(client.Call{
		Request: &pb.Request{Body: &pb.Request_WhoAmI{WhoAmI: &pb.WhoAmIRequest{}}}, Token: token,
		Timeout: limits.GatewayHold, Gone: ctx.Done(), Pinned: pinned,
		Done: func(result client.Result) { answered <- result },
	})
	result := <-answered
	if result.Err != nil {
		return result.Err
	}
	told, hash := result.Response.GetCaller(), auth.HashOf(token)
	c.mu.Lock()
	defer c.mu.Unlock()
	credential := &pb.Credential{Name: string(hash[:]), Role: told.GetRole(), Tenant: told.GetTenant(), SecretHash: hash[:]}
	c.byHash[hash] = &caller{token: token, credential: credential, asked: time.Now()}
	return nil
}

// Reconsider is part of api.Upstream. However many streams have a token, one question is asked in each period.
func (c *callers) Reconsider(ctx context.Context, hash auth.Hash) {
	c.mu.Lock()
	known := c.byHash[hash]
	due := known != nil && time.Since(known.asked) >= streamReviewPeriod
	if due {
		known.asked = time.Now()
	}
	c.mu.Unlock()
	if due {
		c.forgetIfRefused(ctx, known, true) // The other region may have yet to hear of the token.
	}
}

func (c *callers) forgetIfRefused(ctx context.Context, known *caller, pinned bool) {
	if c.ask(ctx, known.token, pinned).GetCode() == pb.Code_CODE_UNAUTHENTICATED {
		c.forget(known)
	}
}

// review asks about the tokens in turn, evenly over each period, until ctx ends.
func (c *callers) review(ctx context.Context) {
	for ctx.Err() == nil {
		c.mu.RLock()
		known := slices.Collect(maps.Values(c.byHash))
		c.mu.RUnlock()
		gap := reviewPeriod / time.Duration(len(known)+1)
		for i := 0; clock.Sleep(ctx, gap) && i < len(known); i++ {
			c.forgetIfRefused(ctx, known[i], false)
		}
	}
}
