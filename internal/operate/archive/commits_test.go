package archive

import (
	"errors"
	"fmt"
	"testing"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

func keysOf(b *batch) (keys string) {
	for _, op := range b.ops {
		keys += op.Key
	}
	return keys
}

func TestAnImportJoinsATenantsLinesInOrderButNonePastAFailure(t *testing.T) {
	im := &importer{queues: map[string][]*batch{}}
	for i, size := range []int{1, 1, commitBytes, 1, 1} {
		b := &batch{tenant: "acme", lines: 1, first: 10 * i, last: 10 * i}
		b.add(&pb.Op{Key: fmt.Sprint(i), Value: make([]byte, size)})
		im.queues["acme"] = append(im.queues["acme"], b)
	}
	im.stop.note(&batch{tenant: "other", first: 35}, errors.New("refused"))
	var got []string
	for b := im.dequeue("acme"); b != nil; b = im.dequeue("acme") {
		got = append(got, keysOf(b))
	}
	if fmt.Sprint(got) != "[01 2 3 4]" || len(im.queues) > 0 {
		t.Errorf("the commits are %v, and %d queues are left", got, len(im.queues))
	}
}
