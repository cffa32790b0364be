package api

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/conn"
	"tidewell.dev/homeport/internal/node/api/validate"
	"tidewell.dev/homeport/internal/node/auth"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Upstream is the cluster as a gateway's server sees it. It is safe from any goroutine.
type Upstream interface {
	// Learn sees that the backend's directory has a token, if the token is valid. It may have to ask a node.
	Learn(ctx context.Context, token string, hash auth.Hash) *pb.Error
	// Reconsider has the backend's directory forget a token that has been revoked. It may ask a node, and is called
	// for as long as a stream has the token.
	Reconsider(ctx context.Context, hash auth.Hash)
	// Forward is [Backend.Submit] for every kind of request. It starts no further attempt once gone is closed,
	// and none at a change once frozen, which may be nil, is true. Each response is reply's to keep.
	Forward(gone <-chan struct{}, frozen func() bool, actor string, requests []*pb.Request, reply func(*pb.Response))
}

// sharedStream is a gateway's stream, in which each request has its own caller's token.
//
// A gateway has no secret, so anybody can claim to be one, and the claim must gain them nothing. Each request is judged
// and charged as if its caller had sent it alone. What the stream itself costs is charged to the strangers until it
// has shown a valid token, and from then on to the first two credentials that it has shown, as a pair. If it were charged
// to one, then that caller could flood on streams of its own, and have the gateway's closed for it. If it were charged
// to its address, then one token would have as many shares as its holder has addresses.
//
// A credential that is revoked no longer counts as shown. A stream with none is ended once it has had the time that any
// stranger gets to show a token.
type sharedStream struct {
	from   *conn.Connection
	holder atomic.Pointer[pb.Credential] // has no role, so it is allowed nothing

	mu       sync.Mutex
	shown    []*pb.Credential
	provenAt time.Time // when it last had a valid one, or else began
}

var (
	stranger    = &pb.Credential{}
	errNoToken  = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "this gateway's stream has shown no token that is still valid; open a new one")
	errStranger = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "a gateway's stream must show a valid token before it sends a large batch")
)

func newSharedStream(from *conn.Connection) *sharedStream {
	shared := &sharedStream{from: from, provenAt: time.Now()}
	shared.holder.Store(stranger)
	return shared
}

func (shared *sharedStream) proven() bool { return shared.holder.Load() != stranger }

func (shared *sharedStream) identify(ctx context.Context, s *Server, token string) (*pb.Credential, *pb.Error) {
	defer shared.from.HadItsChance()
	_, caller, refusal := s.identify(ctx, shared.from, token)
	shared.mu.Lock()
	defer shared.mu.Unlock()
	if refusal == nil && len(shared.shown) < 2 && !slices.ContainsFunc(shared.shown, func(c *pb.Credential) bool { return c.Name == caller.Name }) {
		shared.show(append(shared.shown, caller))
	}
	return caller, refusal
}

// show has the stream charged to these credentials. The lock is held.
func (shared *sharedStream) show(credentials []*pb.Credential) {
	if shared.shown = credentials; len(credentials) == 0 {
		shared.holder.Store(stranger)
		return
	}
	var names []string
	for _, credential := range credentials {
		names = append(names, credential.Name)
	}
	slices.Sort(names)
	holder := &pb.Credential{Name: "gateway@" + strings.Join(names, "@")}
	shared.holder.Store(holder)
	shared.from.UsedBy(holder.Name)
}

// review forgets the credentials that have been revoked, and says why the stream must end, if it must.
func (shared *sharedStream) review(keyring *auth.Keyring) *pb.Error {
	shared.mu.Lock()
	defer shared.mu.Unlock()
	if len(shared.shown) > 0 {
		shared.provenAt = time.Now()
	}
	shared.show(slices.DeleteFunc(shared.shown, func(c *pb.Credential) bool { return keyring.Recheck(c).GetCode() == pb.Code_CODE_UNAUTHENTICATED }))
	if time.Since(shared.provenAt) >= limits.HeaderTime {
		return errNoToken
	}
	return nil
}

// callerGroup is the encoded requests of one batch that one caller sent.
type callerGroup struct {
	caller  *pb.Credential
	encoded [][]byte
}

// byCaller parts a shared stream's batch. It refuses the requests whose tokens are bad.
func (e *exchange) byCaller(shared *sharedStream, encoded [][]byte) (groups []callerGroup) {
	places := map[string]int{}
	var latest []byte
	place := -1
	for _, request := range encoded {
		id, bearer := validate.Envelope(request)
		if place < 0 || !bytes.Equal(bearer, latest) {
			var known bool
			if place, known = places[string(bearer)]; !known {
				caller, refusal := shared.identify(e.ctx, e.server, string(bearer))
				if refusal != nil {
					e.refuse(id, refusal)
					place = -1
					continue
				}
				place, groups = len(groups), append(groups, callerGroup{caller: caller})
				places[string(bearer)] = place
			}
			latest = bearer
		}
		groups[place].encoded = append(groups[place].encoded, request)
	}
	return groups
}

var errBearer = validate.Invalid("only a request on a gateway's stream has a bearer; this one would be judged by its stream's token")

func whoAmI(id uint64, caller *pb.Credential) *pb.Response {
	return &pb.Response{Id: id, Body: &pb.Response_Caller{Caller: &pb.Credential{Name: caller.Name, Role: caller.Role, Tenant: caller.Tenant}}}
}
