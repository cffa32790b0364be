package threads

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"

	"tidewell.dev/homeport/internal/system/quiet"
)

func TestWhatHasArrivedRunsBeforeWorkThatGivesWay(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	defer w.Close()
	var heard atomic.Int64
	go func() {
		for from := quiet.NewStream(r); ; heard.Add(1) {
			if _, err := from.Read(make([]byte, 1)); err != nil {
				return
			}
		}
	}()
	// Go now and then lets a goroutine that has yielded overtake the others. Without a look at the network, nearly none is heard.
	const sent = 1000
	to, inTime := quiet.NewStream(w), 0
	for i := range int64(sent) {
		if _, err := to.Write([]byte{1}); err != nil {
			t.Fatal(err)
		}
		GiveWay()
		if heard.Load() > i {
			inTime++
		}
	}
	if inTime < sent/2 {
		t.Errorf("%d of %d bytes were read before the work went on", inTime, sent)
	}
}
