package conn

import "time"

const askUnread = 0x4004667f // FIONREAD

// backlogOf cannot tell here.
func backlogOf(uintptr) (waiting, most int) { return 0, 0 }

// silenceOf cannot tell here.
func silenceOf(uintptr) time.Duration { return 0 }
