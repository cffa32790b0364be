package quiet

// AwaitPoll does nothing here.
func AwaitPoll() {}
