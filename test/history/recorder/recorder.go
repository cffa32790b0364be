// Package recorder loads a running cluster over plain HTTP and records a history of it.
//
// It is written from the HTTP contract, docs/reference/api.md, and does not use the Go client. Every request
// that it sends is one attempt and one call in the history; nothing is retried out of sight.
package recorder

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tidewell.dev/homeport/internal/alarm/cause"
	"tidewell.dev/homeport/internal/clusterfile"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/history"
)

const (
	// timeout is how long a call waits. It is above the time that a node takes to give up by itself.
	timeout  = 6 * time.Second
	promptly = 300 * time.Millisecond
	// inFlightPerNode bounds the load on a node, so that a frozen one does not use up the rest's.
	inFlightPerNode = 48
	surprisesKept   = 10
)

// Recorder is safe for concurrent use.
type Recorder struct {
	// Alarms judges every status that the recorder is given. Tell it of the faults, beyond lost disks and false words.
	Alarms     cause.Watch
	inheriting atomic.Bool

	layout *clusterfile.Layout
	client *http.Client
	began  time.Time

	mu        sync.Mutex
	history   history.History
	refusing  map[string]bool          // nodes whose last connection was refused
	silent    map[string]time.Duration // since when a node has been asked and has answered nothing
	surprises []error                  // answers that the contract does not allow
}

// New returns a recorder of a cluster. Its clock starts now.
func New(layout *clusterfile.Layout) (*Recorder, error) {
	tls, err := layout.TLS()
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{TLSClientConfig: tls, MaxIdleConnsPerHost: inFlightPerNode, IdleConnTimeout: timeout}
	return &Recorder{
		layout: layout, client: &http.Client{Transport: transport}, began: time.Now(),
		refusing: map[string]bool{}, silent: map[string]time.Duration{},
	}, nil
}

// Began returns when the history's clock started.
func (r *Recorder) Began() time.Time { return r.began }

// Now returns the time on the history's clock.
func (r *Recorder) Now() time.Duration { return time.Since(r.began) }

// Fault records that a fault begins now. Calling end records that it ends.
func (r *Recorder) Fault(kind, target string) (end func()) {
	r.Alarms.Allow(causes[kind])
	r.mu.Lock()
	defer r.mu.Unlock()
	fault := &history.Fault{Start: r.Now(), Kind: kind, Target: target}
	r.history.Faults = append(r.history.Faults, fault)
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if fault.End == 0 {
			fault.End = r.Now()
		}
	}
}

// History returns what has been recorded so far.
func (r *Recorder) History() *history.History {
	r.mu.Lock()
	defer r.mu.Unlock()
	h := &history.History{Calls: slices.Clone(r.history.Calls)}
	for _, fault := range r.history.Faults {
		h.Faults = append(h.Faults, new(*fault))
	}
	return h
}

// Surprises returns the first few answers that the HTTP contract does not allow, and the alarms that no fault
// explains, or nil.
func (r *Recorder) Surprises() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Join(errors.Join(r.surprises...), r.Alarms.Err())
}

// Ask sends a request to some node of a region that takes a connection, and records the call.
func (r *Recorder) Ask(region pb.Region, request *pb.Request) *history.Call {
	return r.record(r.ask(region, request))
}

// AskNode sends a request to one node, and records the call.
func (r *Recorder) AskNode(name string, request *pb.Request) *history.Call {
	for _, region := range regions {
		for _, node := range r.layout.Regions[region.Name()] {
			if node.Name == name {
				return r.record(r.send(region, node, request))
			}
		}
	}
	panic("the cluster has no node " + name)
}

var regions = [...]pb.Region{pb.East, pb.West}

func (r *Recorder) record(call *history.Call) *history.Call {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.history.Calls = append(r.history.Calls, call)
	return call
}

func (r *Recorder) ask(region pb.Region, request *pb.Request) (call *history.Call) {
	for _, node := range r.likeliestFirst(r.layout.Regions[region.Name()]) {
		call = r.send(region, node, request)
		if call.Response.GetError().GetDetail() != notSent {
			break
		}
	}
	return call
}

// likeliestFirst shuffles the nodes, and puts those last that have kept a call waiting.
func (r *Recorder) likeliestFirst(nodes []clusterfile.Node) []clusterfile.Node {
	r.mu.Lock()
	defer r.mu.Unlock()
	var prompt, slow []clusterfile.Node
	for _, i := range rand.Perm(len(nodes)) {
		if since, waiting := r.silent[nodes[i].Name]; waiting && r.Now()-since > promptly {
			slow = append(slow, nodes[i])
		} else {
			prompt = append(prompt, nodes[i])
		}
	}
	return append(prompt, slow...)
}

const notSent = "not sent: no connection could be made"

// send makes one attempt, and does not record it.
func (r *Recorder) send(region pb.Region, node clusterfile.Node, request *pb.Request) *history.Call {
	route := routeOf(request)
	r.allowOrder(request)
	call := &history.Call{Start: r.Now(), Region: region, Node: node.Name, Request: request}
	r.mu.Lock()
	if _, waiting := r.silent[node.Name]; !waiting {
		r.silent[node.Name] = call.Start
	}
	r.mu.Unlock()
	answer, body, err := r.exchange(node, route)
	call.End = r.Now()

	var surprise error
	if dial := (*net.OpError)(nil); errors.As(err, &dial) && dial.Op == "dial" {
		call.Response = pb.Errorf(pb.Code_CODE_UNAVAILABLE, notSent).Response()
	} else if err == nil {
		call.Response, surprise = answerOf(route, request.Writes(), answer, body)
		r.seeAlarms(call)
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	if surprise != nil && len(r.surprises) < surprisesKept {
		r.surprises = append(r.surprises, fmt.Errorf("%v: %w", call, surprise))
	}
	if err == nil {
		delete(r.silent, node.Name)
	}
	// A closed port is how a crash shows when somebody else makes the faults.
	refused := errors.Is(err, syscall.ECONNREFUSED)
	if refused && !r.refusing[node.Name] {
		r.history.Faults = append(r.history.Faults, &history.Fault{Start: call.End, End: call.End, Kind: history.Crash, Target: node.Name})
	}
	if refused || err == nil {
		r.refusing[node.Name] = refused
	}
	return call
}

func (r *Recorder) exchange(node clusterfile.Node, route *route) (*http.Response, []byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	request, err := route.request(ctx, node.HTTP, r.layout.Token)
	if err != nil {
		return nil, nil, err
	}
	answer, err := r.client.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(answer.Body)
	return answer, body, err
}
