package api

import (
	"math/bits"
	"sync"
)

// Answers are encoded in buffers that are used again, since fresh memory must be cleared and is in no cache.
// A connection is charged for all of a buffer, so there is a size for each power of two.
const (
	bufferSizes   = 9
	largestBuffer = smallAnswer << (bufferSizes - 1)
)

var spareBuffers [bufferSizes]sync.Pool

func bufferSizeOf(bytes int) int { return bits.Len(uint(bytes-1) / smallAnswer) }

// takeBuffer returns one with room for so many bytes, which must be at least one. It may have any contents.
func takeBuffer(bytes int) *[]byte {
	if bytes > largestBuffer {
		return new(make([]byte, bytes))
	}
	size := bufferSizeOf(bytes)
	if spare, found := spareBuffers[size].Get().(*[]byte); found {
		return spare
	}
	return new(make([]byte, smallAnswer<<size))
}

func returnBuffer(buffer *[]byte) {
	if len(*buffer) <= largestBuffer {
		spareBuffers[bufferSizeOf(len(*buffer))].Put(buffer)
	}
}
