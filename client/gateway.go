package client

import (
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"tidewell.dev/homeport/internal/frames"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A gateway's client has no token of its own, but it needs one to ask for routes, and a node trusts a new connection
// further if it starts with one. So it borrows the token of a call that was served, until a node refuses that.
// Nothing is charged to the lender but the questions for routes, and no call depends on the loan.

// loan is the token that a gateway's clients have seen served.
type loan struct {
	token atomic.Pointer[string]

	mu        sync.Mutex
	borrowers []*region
}

func (l *loan) join(r *region) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.borrowers = append(l.borrowers, r)
}

// hello is what opens a connection.
func (c *cluster) hello() string {
	if c.config.Gateway {
		return frames.Gateway + " " + c.borrowedToken()
	}
	return "Bearer " + c.config.Token
}

func (c *cluster) borrowedToken() string {
	if token := c.loan.token.Load(); token != nil {
		return *token
	}
	return ""
}

// borrow notes that a node has served a call with this token.
func (c *cluster) borrow(token string) {
	if l := c.loan; token != "" && l.token.Load() == nil && l.token.CompareAndSwap(nil, new(token)) {
		l.mu.Lock()
		defer l.mu.Unlock()
		for _, r := range l.borrowers {
			r.invalidateRoutes()
		}
	}
}

const bearerField = 12 // of a Request

func appendBearer(request []byte, token string) []byte {
	return protowire.AppendString(protowire.AppendTag(request, bearerField, protowire.BytesType), token)
}

// herald returns a frame that only shows a token. It goes before each large batch, which a node would refuse on
// a connection that has yet to carry a valid one. No call has its id, so its answer is dropped.
func herald(token string) []byte {
	// It cannot fail.
	request, _ := (&pb.Request{Bearer: token, Body: &pb.Request_WhoAmI{WhoAmI: &pb.WhoAmIRequest{}}}).MarshalVT()
	return appendRequest(make([]byte, frames.HeaderBytes), request, 0, time.Second, 0, 0)
}

// staleCut is how long a region may go on saying link_cut after the other has died during a cut. If the gateway has
// heard that other region more lately than this, and lost it since, then a takeover may be coming after all.
const staleCut = 2 * time.Second

// futile reports whether a gateway should pass a refusal on at once, where a program's own client would keep trying.
//
// A gateway holds a write only for as long as some region may be about to take the tenant over. Say the link is cut and
// this gateway is on East's side of it. East says link_cut and West does not answer, so a write to West's tenant is
// refused. If East is cut off from the witness as well, and the gateway can still reach West, then West does not say
// link_cut, and the write is held until West has taken over.
func (k *call) futile(refusal *pb.Error) bool {
	other := k.elsewhere()
	noOther := other == nil || other.condition() == unfit
	switch refusal.Code {
	case pb.Code_CODE_NOT_CAUGHT_UP:
		// The caller has said how long to wait for its token, unless a takeover is about to settle its fate.
		if other != nil && noOther {
			return k.hasToken && refusal.LinkCut && other.silence() >= staleCut
		}
		return k.hasToken && (noOther || k.earlier.GetCode() == pb.Code_CODE_NOT_CAUGHT_UP)
	case pb.Code_CODE_OWNER_UNREACHABLE, pb.Code_CODE_FENCED:
		if k.both && refusal.Code == pb.Code_CODE_OWNER_UNREACHABLE {
			return noOther || k.detoured
		}
		k.saidCut[k.region.name] = refusal.LinkCut
		return refusal.LinkCut && (other == nil || k.saidCut[other.name] || noOther && other.silence() >= staleCut)
	}
	return false
}

// Answering returns how many of a region's nodes the client is connected to and hears from.
func (c *Client) Answering(region pb.Region) (nodes int) {
	if r := c.region(region); r != nil {
		for _, n := range r.routes.Load().nodes {
			if n.greeted.Load() && n.health() <= isolated {
				nodes++
			}
		}
	}
	return nodes
}
