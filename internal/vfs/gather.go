package vfs

import "io"

// Gatherer makes many reads at once. A read of the disk then costs a fraction of the processor time that it does
// alone. It is safe from any goroutine. It reports no errors: whoever needs the bytes makes an ordinary read.
type Gatherer interface {
	// Missing reports whether reads have lately had to wait for the disk.
	Missing() bool
	// Able reports whether ReadCached can make any read, as far as is known.
	Able() bool
	// ReadCached makes a read if that needs no wait for the disk.
	ReadCached(*Read)
	// ReadAll makes those of some reads that are not done. Urgent ones overtake others that wait for the disk. It
	// blocks.
	ReadAll(reads []Read, urgent bool)
}

// Read is of a file that was opened for random reads.
type Read struct {
	File   io.ReaderAt
	Offset int64
	Data   []byte
	// Keep says that the bytes are worth a place in the kernel's cache.
	Keep bool
	// Done says that all of Data has been read.
	Done bool
}
