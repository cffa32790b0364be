package client_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewell.dev/homeport/client"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func TestConcurrentCallsShareBatchesAndGetTheirOwnAnswers(t *testing.T) {
	east := stage(t, echo)
	c := connect(t, east, nil)
	const calls = 2000
	var wait sync.WaitGroup
	wait.Add(calls)
	for i := range calls {
		c.Send(client.Call{Request: read(strconv.Itoa(i)), Done: func(r client.Result) {
			defer wait.Done()
			if got := string(r.Response.GetGet().GetValue()); got != strconv.Itoa(i) {
				t.Errorf("call %d got %q, %v", i, got, r.Err)
			}
		}})
	}
	wait.Wait()
	batches := 0
	for _, a := range east {
		a.mu.Lock()
		batches += a.batches
		a.mu.Unlock()
	}
	if batches > calls/2 {
		t.Errorf("%d calls took %d batches", calls, batches)
	}
}

func TestWriteGoesAroundItsLeaderWithTheSameKey(t *testing.T) {
	for name, fail := range map[string]func(*actor){
		"frozen": func(a *actor) { a.frozen.Store(true) },
		"dead":   func(a *actor) { go a.stop() },
	} {
		t.Run(name, func(t *testing.T) {
			east := stage(t, echo)
			c := connect(t, east, nil)
			east[0].play(func(*pb.Request) *pb.Response { fail(east[0]); return nil })
			if _, err := c.Put(t.Context(), "acme", "k", []byte("1")); err != nil {
				t.Fatal(err)
			}
			first, second := seen(east[0]), seen(east[1:]...)
			if len(first) != 1 || len(second) != 1 {
				t.Fatalf("the leader saw %v and the others %v", first, second)
			}
			if key := first[0].GetCommit().GetIdempotencyKey(); key == "" || key != second[0].GetCommit().GetIdempotencyKey() {
				t.Errorf("the attempts were %v and %v", first, second)
			}
		})
	}
}

func TestOutcomeIsUnknownIfThatOfAnyAttemptIs(t *testing.T) {
	east := stage(t, refusing(pb.Code_CODE_DISK_FULL))
	c := connect(t, east, nil)
	if _, err := c.Put(t.Context(), "acme", "k", []byte("1")); !errors.Is(err, client.ErrDiskFull) || client.OutcomeUnknown(err) {
		t.Errorf("a plain refusal gave %v, unknown %t", err, client.OutcomeUnknown(err))
	}
	east[0].play(func(*pb.Request) *pb.Response { return pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "on cue").Response() })
	if _, err := c.Put(t.Context(), "acme", "k", []byte("1")); !errors.Is(err, client.ErrDiskFull) || !client.OutcomeUnknown(err) {
		t.Errorf("a refusal after an attempt of unknown outcome gave %v, unknown %t", err, client.OutcomeUnknown(err))
	}
}

func TestWhatIsNotSafeToRepeatIsSentOnce(t *testing.T) {
	east := stage(t, func(*pb.Request) *pb.Response { return pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "on cue").Response() })
	c := connect(t, east, nil)
	if result := send(c, client.Call{Request: write(), Once: true}); !result.Err.GetOutcomeUnknown() {
		t.Errorf("a call made once gave %v", result)
	}
	if _, err := c.Move(t.Context(), pb.West, "acme"); !client.OutcomeUnknown(err) {
		t.Errorf("a move gave %v", err)
	}
	if requests := seen(east...); len(requests) != 2 {
		t.Errorf("the nodes saw %v", requests)
	}
}

func TestShedCallsAreMostlyNotRetried(t *testing.T) {
	east := stage(t, refusing(pb.Code_CODE_OVERLOADED))
	c := connect(t, east, nil)
	const calls = 4000
	var wait sync.WaitGroup
	var attempts atomic.Int64
	wait.Add(calls)
	for range calls {
		c.Send(client.Call{Request: read("k"), Timeout: 3 * time.Second, Done: func(r client.Result) {
			defer wait.Done()
			attempts.Add(int64(r.Attempts))
			if r.Err == nil {
				t.Errorf("got %v", r)
			}
		}})
	}
	wait.Wait()
	if n := attempts.Load(); n == calls || n > calls*5/4 {
		t.Errorf("%d calls made %d attempts", calls, n)
	}
}

func TestCallsLeaveARegionThatCannotServeThem(t *testing.T) {
	for name, fail := range map[string]func(*actor){
		"fenced":      func(a *actor) { a.play(refusing(pb.Code_CODE_FENCED)) },
		"cut off":     func(a *actor) { a.play(refusing(pb.Code_CODE_OWNER_UNREACHABLE)) },
		"unavailable": func(a *actor) { a.play(refusing(pb.Code_CODE_UNAVAILABLE)) },
		"frozen":      func(a *actor) { a.frozen.Store(true) },
		"dead":        func(a *actor) { a.stop() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			east, west := stage(t, echo), stage(t, echo)
			c := connect(t, east, west)
			if result := send(c, client.Call{Request: write()}); result.Region != pb.East {
				t.Errorf("with both regions well: %v", result)
			}
			for _, a := range east {
				fail(a)
			}
			if result := send(c, client.Call{Request: write()}); result.Err != nil || result.Region != pb.West {
				t.Errorf("a free call: %v", result)
			}
			seen(west...)
			vouch := &pb.Request{Body: &pb.Request_Vouch{Vouch: &pb.VouchRequest{For: "disks", AcceptRisk: true}}}
			for _, call := range []client.Call{{Request: write(), Pinned: true}, {Request: vouch}} {
				call.Timeout = 700 * time.Millisecond
				if result := send(c, call); result.Err == nil || len(seen(west...)) > 0 {
					t.Errorf("%v left its region: %v", call.Request, result)
				}
			}
		})
	}
}

func TestReadsCarryTokensAndTellOfStrandedOnes(t *testing.T) {
	var next atomic.Pointer[pb.Response]
	next.Store(saved("", 0, 0))
	east := stageOneReplica(t, func(r *pb.Request) *pb.Response {
		switch {
		case r.GetCommit() != nil:
			return next.Load().CloneVT()
		case r.GetGet().GetAfter() == "stranded":
			return refusing(pb.Code_CODE_STRANDED)(r)
		}
		return echo(r)
	})
	c := connect(t, east, nil)
	put := func(token string, epoch, seq uint64) {
		next.Store(saved(token, epoch, seq))
		if _, err := c.Put(t.Context(), "acme", "k", []byte("1")); err != nil {
			t.Fatal(err)
		}
	}
	get := func(want error, wantTokens ...string) {
		t.Helper()
		seen(east...)
		_, err := c.Get(t.Context(), "acme", "k")
		var tokens []string
		for _, r := range seen(east...) {
			tokens = append(tokens, r.GetGet().GetAfter())
		}
		slices.Sort(tokens)
		if !errors.Is(err, want) || !slices.Equal(tokens, wantTokens) {
			t.Errorf("got %v after %q, want %v after %q", err, tokens, want, wantTokens)
		}
	}
	get(nil, "")
	put("second", 1, 2)
	put("first, answered late", 1, 1)
	get(nil, "second")

	put("stranded", 1, 3)
	get(client.ErrStranded, "stranded")
	get(nil, "")

	put("stranded", 3, 4)
	put("new epoch", 4, 4)
	get(client.ErrStranded, "new epoch", "stranded")
	get(nil, "new epoch")
}

// Whichever write has the higher seq, the one before the old disks does not vouch for the one after them, nor the reverse.
func TestTokensOfOneEpochAreKeptApartAcrossOldDisks(t *testing.T) {
	for _, seq := range []uint64{5, 10, 15} {
		saves := make(chan *pb.Response, 2)
		east := stageOneReplica(t, echo)
		c := connect(t, east, nil)
		for _, a := range east {
			a.play(func(r *pb.Request) *pb.Response {
				switch {
				case r.GetCommit() != nil:
					return <-saves
				case r.GetGet().GetAfter() == "lost":
					return refusing(pb.Code_CODE_LOST)(r)
				}
				return echo(r)
			})
		}
		for span, response := range []*pb.Response{saved("lost", 1, 10), saved("new", 1, seq)} {
			response.GetCommit().Span = uint64(span)
			saves <- response
			if _, err := c.Put(t.Context(), "acme", "k", []byte("1")); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := c.Get(t.Context(), "acme", "k"); !errors.Is(err, client.ErrLost) {
			t.Errorf("with a new seq of %d, the first read gave %v", seq, err)
		}
		seen(east...)
		_, err := c.Get(t.Context(), "acme", "k")
		if reads := seen(east...); err != nil || len(reads) != 1 || reads[0].GetGet().GetAfter() != "new" {
			t.Errorf("with a new seq of %d, the second read was %v, and gave %v", seq, reads, err)
		}
	}
}

// The lost token also stood for the client's earlier writes, which a replica that lags may still lack.
func TestReadsAfterALostWriteStillWaitForWhatOutlivedIt(t *testing.T) {
	var cutOff atomic.Pointer[map[string]string]
	cutOff.Store(&map[string]string{"token": "outlived"})
	east := stage(t, func(r *pb.Request) *pb.Response {
		if instead, gone := (*cutOff.Load())[r.GetGet().GetAfter()]; gone {
			return (&pb.Error{Code: pb.Code_CODE_LOST, Token: instead, Epoch: 1}).Response()
		}
		return echo(r)
	})
	c := connect(t, east, nil)
	if _, err := c.Put(t.Context(), "acme", "k", []byte("1")); err != nil {
		t.Fatal(err)
	}
	get := func(want error, wantToken string) {
		t.Helper()
		seen(east...)
		_, err := c.Get(t.Context(), "acme", "k")
		if reads := seen(east...); !errors.Is(err, want) || !slices.ContainsFunc(reads, func(r *pb.Request) bool { return r.GetGet().GetAfter() == wantToken }) {
			t.Errorf("got %v after %v, want %v after %q", err, reads, want, wantToken)
		}
	}
	get(client.ErrLost, "token")
	get(nil, "outlived")
	cutOff.Store(&map[string]string{"outlived": "outlived that"})
	get(client.ErrLost, "outlived") // it may stand for writes of this client's
	get(nil, "outlived that")
}

func TestBadTokenIsRefusedAndNotApplied(t *testing.T) {
	east := stage(t, echo)
	c := open(t, client.Config{East: []string{east[0].address}, Token: "a guess"})
	if _, err := c.Put(t.Context(), "acme", "k", []byte("1")); !errors.Is(err, client.ErrUnauthenticated) || client.OutcomeUnknown(err) {
		t.Errorf("got %v", err)
	}
}

func TestCallsEndWithTheirContextOrClient(t *testing.T) {
	east := stage(t, echo)
	c := connect(t, east, nil)
	ctx, cancel := context.WithCancel(t.Context())
	east[0].play(func(*pb.Request) *pb.Response { cancel(); return nil })
	if _, err := c.Put(ctx, "acme", "k", []byte("1")); !errors.Is(err, context.Canceled) || !client.OutcomeUnknown(err) {
		t.Errorf("a cancelled write gave %v", err)
	}
	east[0].play(func(*pb.Request) *pb.Response { go c.Close(); return nil })
	if _, err := c.Put(t.Context(), "acme", "k", []byte("1")); !client.OutcomeUnknown(err) {
		t.Errorf("a write under way at Close gave %v", err)
	}
	if _, err := c.Put(t.Context(), "acme", "k", []byte("1")); err == nil || client.OutcomeUnknown(err) {
		t.Errorf("a write after Close gave %v", err)
	}
}

// BenchmarkSend measures the client and the nodes' API together, in one process.
func BenchmarkSend(b *testing.B) {
	document := make([]byte, 1000)
	for _, window := range []int{1, 64, 1024} {
		b.Run(fmt.Sprintf("%d-in-flight", window), func(b *testing.B) {
			east := stage(b, echo)
			c := connect(b, east, nil)
			for _, a := range east {
				a.play(func(*pb.Request) *pb.Response {
					a.seen = a.seen[:0]
					return &pb.Response{Body: &pb.Response_Get{Get: &pb.GetResponse{Value: document}}}
				})
			}
			inFlight := make(chan struct{}, window)
			call := client.Call{Request: read("order-1"), Done: func(r client.Result) {
				if r.Err != nil {
					b.Error(r.Err)
				}
				<-inFlight
			}}
			b.ReportAllocs()
			for b.Loop() {
				inFlight <- struct{}{}
				c.Send(call)
			}
			for range window {
				inFlight <- struct{}{}
			}
		})
	}
}

// The replica is as far behind as each read's token allows. The second page must show both the first page and the client's write.
func TestEveryPageOfRecordsShowsThePageBeforeAndTheClientsOwnWrites(t *testing.T) {
	testEveryPage(t, func(c *client.Client) iter.Seq2[*pb.Record, error] { return c.Records(t.Context(), "acme", "") })
}

func TestEveryPageOfAQueryShowsThePageBeforeAndTheClientsOwnWrites(t *testing.T) {
	testEveryPage(t, func(c *client.Client) iter.Seq2[*pb.Record, error] {
		return c.Query(t.Context(), "acme", "by-status", client.Query{})
	})
}

func testEveryPage(t *testing.T, list func(*client.Client) iter.Seq2[*pb.Record, error]) {
	const firstPage = 5
	for _, own := range []uint64{firstPage - 1, firstPage + 1} {
		east := stage(t, echo)
		c := connect(t, east, nil)
		for _, a := range east {
			a.play(func(r *pb.Request) *pb.Response {
				if r.GetCommit() != nil {
					return saved(fmt.Sprint(own), 1, own)
				}
				page := &pb.ListResponse{Epoch: 1, Seq: firstPage, Next: "second"}
				if r.GetList().Cursor != "" {
					page.Seq, _ = strconv.ParseUint(r.Token(), 10, 64)
					page.Next = ""
				}
				page.Token = fmt.Sprint(page.Seq)
				page.Items = []*pb.Record{{Key: page.Token}}
				return &pb.Response{Body: &pb.Response_List{List: page}}
			})
		}
		var shown []string
		for record, err := range list(c) {
			if _, failed := c.Delete(t.Context(), "acme", "k"); err != nil || failed != nil {
				t.Fatal(err, failed)
			}
			shown = append(shown, record.Key)
		}
		if want := []string{fmt.Sprint(firstPage), fmt.Sprint(max(firstPage, own))}; !slices.Equal(shown, want) {
			t.Errorf("with the client's write at seq %d, the pages were of seqs %v", own, shown)
		}
	}
}

func TestARequestsOwnTimeoutIsNotReplacedByALongerOne(t *testing.T) {
	east := stage(t, echo)
	c := connect(t, east, nil)
	request := write()
	request.TimeoutMs = 5000
	if _, err := c.Do(t.Context(), request); err != nil {
		t.Fatal(err)
	}
	if got := seen(east...)[0].TimeoutMs; got > request.TimeoutMs+1 {
		t.Errorf("the node was given %d ms", got)
	}
}

func TestACommitThatIsGivenAKeyKeepsWhatANodeWouldRefuseItFor(t *testing.T) {
	c := connect(t, stage(t, echo), nil)
	for _, request := range []*pb.Request{{Bearer: "a narrower token", Body: write().Body}, {Far: true, Body: write().Body}} {
		if _, err := c.Do(t.Context(), request); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("%v gave %v", request, err)
		}
	}
}

func TestARequestsOwnExpiryIsNotReplaced(t *testing.T) {
	east := stage(t, echo)
	c := connect(t, east, nil)
	request := write()
	request.Expiry = 1
	if _, err := c.Do(t.Context(), request); !errors.Is(err, client.ErrInvalid) {
		t.Errorf("a write that had expired gave %v", err)
	}
}

func TestARequestThatIsRefusedBeforeItsIDIsReadIsStillAnswered(t *testing.T) {
	c := connect(t, stage(t, echo), nil)
	request := read("k")
	request.Scope = &pb.TenantScope{}
	if result := send(c, client.Call{Request: request}); result.Err.GetCode() != pb.Code_CODE_INVALID {
		t.Errorf("a request with a scope of its own gave %v", result.Err)
	}
}
