package threads

// SlowMonitor does nothing here.
func SlowMonitor() {}

// KeepPrompt does nothing here.
func KeepPrompt() {}
