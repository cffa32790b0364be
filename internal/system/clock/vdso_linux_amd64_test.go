package clock

import (
	"io"
	"runtime"
	"runtime/pprof"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

// The collector and the profiler interrupt the readers with signals, also while they are on a stack that Go does not know.
func TestTheVDSOAgreesWithTheSystemCall(t *testing.T) {
	if clockGettime == 0 {
		t.Skip("this kernel has no vDSO")
	}
	if err := pprof.StartCPUProfile(io.Discard); err == nil {
		defer pprof.StopCPUProfile()
	}
	for range 20 {
		var readers sync.WaitGroup
		for range 4 {
			readers.Go(func() {
				for range 5000 {
					var before, reading, after unix.Timespec
					if readBySystemCall(&before) != nil || !readInVDSO(&reading) || readBySystemCall(&after) != nil {
						t.Error("the clock could not be read")
						return
					}
					if reading.Nano() < before.Nano() || reading.Nano() > after.Nano() {
						t.Errorf("read %d between %d and %d", reading.Nano(), before.Nano(), after.Nano())
						return
					}
				}
			})
		}
		runtime.GC()
		readers.Wait()
	}
}
