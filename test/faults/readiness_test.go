package faults

import (
	"errors"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/local"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// showsOrRefuses fails if a node answers a read without a token with anything but the last write.
func (r *run) showsOrRefuses(node string, write *pb.CommitResponse) {
	r.t.Helper()
	if call := r.AskNode(node, read(eastShop, "note", "")); call.OK() && call.Response.GetGet().Etag != write.Etag {
		r.t.Fatalf("%s lacks write %d, and answered: %v", node, write.Seq, call)
	}
}

// It follows docs/operations/deploy.md, and begins with a node that has fallen behind without restarting.
func TestARollingRestart(t *testing.T) {
	r := start(t, local.Options{Partitionable: true})
	r.write(east, eastShop)
	r.everyNodeReady()
	const apart = "east-2"
	heal := together(r.block("east-0", apart), r.block("east-1", apart))
	missed := r.write(east, eastShop)
	mustShowBy := time.Now().Add(limits.StaleAfter)
	r.eventually(apart+" says that it is not ready", func() error {
		if r.notReady(apart) == nil {
			return errors.New("it is ready")
		}
		return nil
	})
	// A node is unready as soon as its first replica is no longer current. With many shards that is before the last.
	time.Sleep(time.Until(mustShowBy))
	r.showsOrRefuses(apart, missed)
	heal()
	r.everyNodeReady()

	for _, node := range r.nodes("east") {
		restart := r.crash("stop", node, 0, r.cluster.Stop, nil)
		r.writesAll(east, allTenants(east)...)
		missed = r.write(east, eastShop)
		restart()
		r.ready(node)
		r.showsOrRefuses(node, missed)
	}
	r.finishUnharmed()
}
