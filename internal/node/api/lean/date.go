package lean

import (
	"net/http"
	"sync/atomic"
	"time"
)

// dateLine is the Date header for one second.
type dateLine struct {
	second int64
	text   string
}

var lastDate atomic.Pointer[dateLine]

func appendDate(head []byte, now time.Time) []byte {
	date := lastDate.Load()
	if date == nil || date.second != now.Unix() {
		date = &dateLine{now.Unix(), "Date: " + now.UTC().Format(http.TimeFormat) + "\r\n"}
		lastDate.Store(date)
	}
	return append(head, date.text...)
}
