package lab

import (
	"os"
	"runtime"
	"runtime/pprof"
	"time"
)

func init() {
	if path := os.Getenv("HP_LOCKS"); path != "" {
		runtime.SetMutexProfileFraction(1)
		time.AfterFunc(11*time.Second, func() {
			file, _ := os.Create(path)
			_ = pprof.Lookup("mutex").WriteTo(file, 0)
			_ = file.Close()
		})
	}
}
