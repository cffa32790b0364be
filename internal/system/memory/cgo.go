//go:build cgo

package memory

// Pebble takes its cache and memtables from C's allocator where there is one.
const storeIsOffHeap = true
