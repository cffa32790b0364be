package clients

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"tidewell.dev/homeport/internal/clusterfile"
	"tidewell.dev/homeport/test/harness"
)

// These are the rules of the clients that use HTTP, in cases that a real cluster does not make on cue. The Go client's
// own tests have the same for gRPC.

// cue is the next request that the stand-ins expect, and their answer. With status 0 they hang up.
type cue struct {
	region, after string
	status        int
	body          string
	headers       []string
	latest        bool
}

// silent is the status of a cue that gets no answer.
const silent = -1

func saves(region, token string, epoch, seq int, span string) cue {
	body := fmt.Sprintf(`{"token": %q, "epoch": %d, "seq": %d, "span": %q, "results": [{}]}`, token, epoch, seq, span)
	return cue{region: region, status: http.StatusOK, body: body}
}

func shows(region, after, document string, headers ...string) cue {
	headers = append(headers, "ETag", `"e"`, "Homeport-Token", "read")
	return cue{region: region, after: after, status: http.StatusOK, body: document, headers: headers}
}

func refuses(region, after string, status int, code string, headers ...string) cue {
	body := fmt.Sprintf(`{"code": %q, "detail": "on cue", "outcome": "not_applied"}`, code)
	return cue{region: region, after: after, status: status, body: body, headers: headers}
}

func (c cue) answer(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Homeport-Cluster", r.Header.Get("Homeport-Cluster"))
	w.Header().Set("Homeport-Region", c.region)
	for pair := range slices.Chunk(c.headers, 2) {
		w.Header().Set(pair[0], pair[1])
	}
	w.WriteHeader(c.status)
	fmt.Fprint(w, c.body)
}

// stage is a node of each region, which together answer from one script.
type stage struct {
	t         *testing.T
	mu        sync.Mutex
	script    []cue
	keys      []string // the idempotency key of each request
	lastQuery url.Values
	ready     atomic.Bool // what /readyz says
}

func (s *stage) node(region string) []clusterfile.Node {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/readyz" {
			if !s.ready.Load() {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
			return
		}
		next := s.take(region, r)
		if next.status == 0 {
			panic(http.ErrAbortHandler)
		}
		if next.status == silent {
			_, _ = io.Copy(io.Discard, r.Body) // or the server would not see the client hang up
			<-r.Context().Done()
			return
		}
		next.answer(w, r)
	}))
	s.t.Cleanup(server.Close)
	return []clusterfile.Node{{HTTP: server.URL}}
}

func (s *stage) take(region string, r *http.Request) cue {
	s.mu.Lock()
	defer s.mu.Unlock()
	after := r.Header.Get("Homeport-After")
	latest := r.URL.Query().Has("latest")
	if len(s.script) == 0 || s.script[0].region != region || s.script[0].after != after || s.script[0].latest != latest {
		s.t.Errorf("%s gets %s %s after %q, but the script goes on %+v", region, r.Method, r.URL, after, s.script)
		return refuses(region, after, http.StatusBadRequest, "invalid")
	}
	next := s.script[0]
	s.lastQuery = r.URL.Query()
	s.script, s.keys = s.script[1:], append(s.keys, r.Header.Get("Idempotency-Key"))
	return next
}

// play has each client act out a script, which it must use up.
func play(t *testing.T, script []cue, act func(apps, *stage)) {
	t.Parallel()
	harness.Ports(t) // for its cores
	for _, l := range overHTTP {
		t.Run(l.name, func(t *testing.T) {
			s := &stage{t: t, script: script}
			regions := map[string][]clusterfile.Node{"east": s.node("east"), "west": s.node("west")}
			act(launch(t, []language{l}, saved(t, &clusterfile.Layout{ClusterName: "c", Token: "t", Regions: regions})), s)
			s.mu.Lock()
			defer s.mu.Unlock()
			if len(s.script) > 0 {
				t.Errorf("it never sent %+v", s.script)
			}
		})
	}
}

func TestALostAnswerLeavesTheOutcomeUnknownWhateverFollows(t *testing.T) {
	play(t, []cue{
		{region: "east"}, refuses("east", "", 412, "precondition_failed"),
		refuses("east", "", 412, "precondition_failed"),
	}, func(a apps, s *stage) {
		a.failUnsure(put("k", "1"), "precondition_failed")
		a.fail(put("k", "1"), "precondition_failed")
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.keys[0] == "" || s.keys[0] != s.keys[1] || s.keys[1] == s.keys[2] {
			s.t.Errorf("two attempts at one write, and then another write, had the keys %s", strings.Join(s.keys, ", "))
		}
	})
}

func TestAnAnswerInAnotherNameIsNotBelieved(t *testing.T) {
	stranger := shows("east", "", "1", "Homeport-Cluster", "rehearsal")
	play(t, []cue{stranger, stranger, stranger, shows("west", "", "2"), shows("west", "", "2")}, func(a apps, _ *stage) {
		a.receive(get("k"), "2")
		a.receive(get("k"), "2")
	})
}

func TestAShedCallStaysInItsRegion(t *testing.T) {
	play(t, []cue{refuses("east", "", 429, "overloaded"), shows("east", "", "1")}, func(a apps, _ *stage) {
		a.receive(get("k"), "1")
	})
}

func TestTheFarRegionDoesNotJudgeACredential(t *testing.T) {
	play(t, []cue{
		refuses("east", "", 503, "owner_unreachable"), refuses("west", "", 401, "unauthenticated"), saves("east", "a", 1, 1, "s"),
	}, func(a apps, _ *stage) { a.succeed(put("k", "1")) })
}

func TestAnAvoidedOwnerIsAskedAsSoonAsACallNeedsIt(t *testing.T) {
	hangsUp := cue{region: "east"}
	play(t, []cue{
		hangsUp, hangsUp, hangsUp, refuses("west", "", 503, "owner_unreachable"), saves("east", "a", 1, 1, "s"),
	}, func(a apps, s *stage) {
		s.ready.Store(true)
		a.succeed(put("k", "1"))
	})
}

func TestARegionThatCannotReachTheOwnerIsSound(t *testing.T) {
	hangsUp := cue{region: "east"}
	play(t, []cue{
		hangsUp, hangsUp, refuses("east", "", 503, "owner_unreachable"), refuses("west", "", 503, "owner_unreachable"),
		hangsUp, saves("east", "a", 1, 1, "s"),
	}, func(a apps, _ *stage) { a.succeed(put("k", "1")) })
}

func TestWritesThatAGatewayHoldsWhileItServesOthersAreNoSilence(t *testing.T) {
	held, saved := cue{region: "east", status: silent}, saves("east", "a", 1, 1, "s")
	play(t, []cue{held, held, held, held, saved, held, saved}, func(a apps, _ *stage) {
		a.failUnsure(order{Do: "crowd", Key: "k", Value: 5, TimeoutMs: 2000}, "unavailable")
		// The crowd ends with its first error, and the rest end during this. One true silence does not lose a region.
		a.failUnsure(order{Do: "put", Key: "k", Value: 1, TimeoutMs: 1000}, "unavailable")
		a.succeed(put("k", "1"))
	})
}

func TestAHigherSeqStandsOnlyForItsOwnSpan(t *testing.T) {
	play(t, []cue{
		saves("east", "a", 1, 9, "old"), saves("east", "b", 1, 10, "old"), saves("east", "c", 1, 5, "new"),
		refuses("east", "b", 410, "lost", "Homeport-Token", "d", "Homeport-Epoch", "1", "Homeport-Seq", "6"),
		shows("east", "c", "1"),
		shows("east", "d", "1"), shows("east", "c", "1"),
		shows("east", "d", "1"),
	}, func(a apps, _ *stage) {
		a.succeed(put("k", "1"), put("k", "1"), put("k", "1"))
		a.fail(get("k"), "lost")
		a.receive(get("k"), "1")
		a.receive(get("k"), "1")
	})
}

func TestOnlyTheRegionThatAnsweredSpeaksForAnEarlierWrite(t *testing.T) {
	play(t, []cue{
		saves("east", "a", 1, 1, "s"), saves("east", "b", 2, 1, "t"),
		shows("east", "b", "1", "Homeport-Answered-By", "west"), shows("east", "a", "1"), refuses("west", "a", 410, "stranded"),
		shows("east", "b", "1"),
	}, func(a apps, _ *stage) {
		a.succeed(put("k", "1"), put("k", "1"))
		a.fail(get("k"), "stranded")
		a.receive(get("k"), "1")
	})
}

func TestBehindAGatewayTheOwnerIsAskedAboutAnEarlierWrite(t *testing.T) {
	byWest := []string{"Homeport-Answered-By", "west"}
	ofOwner := shows("east", "a", "{}", byWest...)
	ofOwner.latest = true
	play(t, []cue{
		saves("east", "a", 1, 1, "s"), saves("east", "b", 2, 1, "t"),
		shows("east", "b", "1", byWest...), shows("east", "a", "{}"), refuses("west", "a", 403, "forbidden"), ofOwner,
	}, func(a apps, _ *stage) {
		a.succeed(put("k", "1"), put("k", "1"))
		a.receive(get("k"), "1")
	})
}

func TestAGarbledAnswerLeavesTheOutcomeUnknown(t *testing.T) {
	play(t, []cue{shows("east", "", `{"token": "a`)}, func(a apps, _ *stage) {
		a.failUnsure(put("k", "1"), "unavailable")
	})
}

func TestAnUnconfirmedReadDoesNotWaitForARegionThatWasJustSilent(t *testing.T) {
	doubtful := shows("east", "", "1", "Homeport-Unconfirmed", "true")
	silence := cue{region: "west", status: silent}
	play(t, []cue{doubtful, silence, silence, doubtful}, func(a apps, _ *stage) {
		a.fail(order{Do: "get", Key: "k", TimeoutMs: 3500}, "unconfirmed")
		a.fail(get("k"), "unconfirmed")
	})
}

func TestTheQuestionAboutAnEarlierWriteAsksForNoRecords(t *testing.T) {
	play(t, []cue{
		saves("east", "a", 1, 1, "s"), saves("east", "b", 2, 1, "t"), shows("east", "b", "1"), shows("east", "a", "{}"),
	}, func(a apps, s *stage) {
		a.succeed(put("k", "1"), put("k", "1"))
		a.receive(get("k"), "1")
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.lastQuery.Get("limit") != "1" || s.lastQuery.Get("prefix") == "" {
			s.t.Errorf("it asks for %v", s.lastQuery)
		}
	})
}

func TestASecondTakeoverIsNotReportedForTheTokenThatReplacedAStrandedOne(t *testing.T) {
	stranded := func(after, survivor, epoch string) cue {
		return refuses("east", after, 410, "stranded", "Homeport-Token", survivor, "Homeport-Epoch", epoch, "Homeport-Seq", "4")
	}
	play(t, []cue{
		saves("east", "a", 1, 9, "s"), stranded("a", "anybodys", "3"), stranded("anybodys", "c", "5"), shows("east", "c", "2"),
	}, func(a apps, _ *stage) {
		a.succeed(put("k", "1"))
		a.fail(get("k"), "stranded")
		a.receive(get("k"), "2")
	})
}

func TestAChangeOfAnIndexComesBetweenTwoWritesAndIsReportedAsOne(t *testing.T) {
	changes := func(token, seq string) cue {
		headers := []string{"Homeport-Token", token, "Homeport-Epoch", "1", "Homeport-Seq", seq}
		return cue{region: "east", status: http.StatusOK, body: "{}", headers: headers}
	}
	deletion := order{Do: "delete_index", Key: "x"}
	play(t, []cue{
		saves("east", "write", 1, 5, "s"), changes("late", "5"), shows("east", "write", "1"), shows("east", "late", "{}"),
		changes("next", "6"), shows("east", "next", "1"), shows("east", "write", "{}"),
		refuses("east", "next", 410, "stranded"),
	}, func(a apps, _ *stage) {
		a.succeed(put("k", "1"), deletion)
		a.receive(get("k"), "1")
		a.succeed(deletion)
		a.receive(get("k"), "1")
		a.fail(get("k"), "stranded")
	})
}

func TestATokenOfADeletedTenantIsDropped(t *testing.T) {
	gone := cue{region: "east", after: "a", status: 404, body: `{"code": "tenant_not_found", "detail": "", "epoch": 1}`}
	play(t, []cue{saves("east", "a", 1, 1, "s"), gone, shows("east", "", "2")}, func(a apps, _ *stage) {
		a.succeed(put("k", "1"))
		a.receive(get("k"), "2")
	})
}
