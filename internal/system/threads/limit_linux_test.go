package threads

import (
	"context"
	"os"
	"runtime"
	"sync"
	"testing"

	"tidewell.dev/homeport/internal/system/cores"
)

func TestTheLimitIsFollowedDownAndUp(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	refreshLimit()
	all, err := cores.Of(os.Getpid())
	if err != nil || Limit() < 2 {
		t.Skip("it takes two cores", err)
	}
	first, resized := Limit(), make(chan int)
	ctx, stop := context.WithCancel(t.Context())
	var governing sync.WaitGroup
	defer governing.Wait()
	defer stop()
	governing.Go(func() { Govern(ctx, first, func(processors int) { resized <- processors }) })

	for _, step := range []struct {
		on   cores.Set
		want int
	}{{all[:1], 1}, {all, first}} {
		if err := step.on.Enter(); err != nil {
			t.Fatal(err)
		}
		if got := <-resized; got != step.want || Limit() != step.want || runtime.GOMAXPROCS(0) < step.want {
			t.Errorf("on %d cores: resized to %d, with a limit of %d and %d threads; want %d",
				len(step.on), got, Limit(), runtime.GOMAXPROCS(0), step.want)
		}
	}
}
