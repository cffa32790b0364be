package limits

import (
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

// Switches are for comparing designs within one cluster. They follow the file that HOMEPORT_SWITCHES names.
var Switches ['z' + 1]atomic.Int64

// Switch returns a switch's value, or the usual one if it is not set.
func Switch[T ~int | ~int64](letter byte, unit, usual T) T {
	if n := Switches[letter].Load(); n != 0 {
		return T(n) * unit
	}
	return usual
}

func init() {
	if file := os.Getenv("HOMEPORT_SWITCHES"); file != "" {
		go func() {
			for range time.Tick(250 * time.Millisecond) {
				text, _ := os.ReadFile(file)
				var values [len(Switches)]int64
				for word := range strings.SplitSeq(string(text), ",") {
					if word != "" {
						values[word[0]], _ = strconv.ParseInt(word[1:], 10, 64)
					}
				}
				for i, n := range values {
					Switches[i].Store(n)
				}
			}
		}()
	}
}
