package memory

// useHugePages does nothing, since macOS has no transparent huge pages.
func useHugePages(Bytes) {}
