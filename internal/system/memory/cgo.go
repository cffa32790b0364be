//go:build cgo

package memory

// Pebble takes its cache from C's allocator where there is one.
const storeIsOffHeap = true
