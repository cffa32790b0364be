package conn

const askUnread = 0x4004667f // FIONREAD

// backlogOf cannot tell here.
func backlogOf(uintptr) (waiting, most int) { return 0, 0 }
