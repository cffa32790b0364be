package client

import (
	"context"
	"errors"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A region that has no lease may have been taken over, so what it answers may be of any age. A region's condition
// cannot keep reads away from it: a new client has yet to learn that, and one shard alone may be in doubt. So the
// answer itself decides. An unconfirmed one is set aside while the other region is asked, and the caller gets it,
// marked, only if that region does no better.

// ErrUnconfirmed follows the items of a list that came from a region which may have been taken over. They may be of any
// age, and some may be missing. A single answer has the field Unconfirmed instead. See also [Config.OnUnconfirmed].
var ErrUnconfirmed = errors.New("homeport: the answer is unconfirmed, and may be of any age")

// secondOpinionTime is how long further nodes of the other region are tried. It outlasts two that are silent.
const secondOpinionTime = 3 * ticksToRetry * tick

// doubt is an unconfirmed answer that has been set aside.
type doubt struct {
	result   Result
	until    time.Time
	refusals int // by the other region
}

// settle takes an answer that no retry in its region would change.
func (k *call) settle(result Result) {
	other := k.elsewhere()
	switch {
	case !result.Unconfirmed || k.traits.writes || k.traits.diagnostic || k.once:
		k.end(result)
	case k.doubt != nil:
		k.end(k.doubt.result)
	case other == nil || other.fails(k):
		k.end(result)
	default:
		k.doubt = &doubt{result: result, until: time.Now().Add(secondOpinionTime)}
		k.region = other
		time.AfterFunc(0, k.seekSecondOpinion)
	}
}

// seekSecondOpinion is dispatch for a call that has an answer to fall back on.
func (k *call) seekSecondOpinion() {
	n, now := k.region.choose(k, answering), time.Now()
	if n == nil || k.over() || now.After(k.doubt.until) || now.After(k.expiry) {
		k.end(k.doubt.result)
		return
	}
	k.attemptAt(n)
}

func (k *call) secondOpinionRefused(refusal *pb.Error) {
	k.doubt.refusals++
	if refusal.Code != pb.Code_CODE_UNAVAILABLE || k.doubt.refusals == attemptsPerRegion {
		k.end(k.doubt.result)
		return
	}
	time.AfterFunc(shortestPause, k.seekSecondOpinion)
}

// list is Do for a request whose items are returned with nothing around them that could be marked.
func (c *Client) list(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	response, err := c.Do(ctx, request)
	return response, c.orUnconfirmed(err, response.GetUnconfirmed())
}

// orUnconfirmed returns the error that goes with a page of a list.
func (c *Client) orUnconfirmed(err error, unconfirmed bool) error {
	if err == nil && unconfirmed && c.config.OnUnconfirmed == nil {
		return ErrUnconfirmed
	}
	return err
}
