package conn

import "golang.org/x/sys/unix"

// pollHangUp is the event of a caller that has sent its last byte.
const pollHangUp = unix.POLLHUP
