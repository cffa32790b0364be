// Package vfs says what a node needs of a file system. Package osfs is the real one, and package memfs is the
// one in memory that tests crash.
//
// As on POSIX, a write survives a power loss only after its file is synced, and a name that was created, renamed or
// removed only after its folder is synced.
package vfs

import (
	"io"
	"io/fs"
)

// FS is a file system. Its errors match those of package io/fs.
type FS interface {
	// Create makes an empty file. If the name is taken, whoever has the old file open keeps its old contents.
	Create(name string) (File, error)
	// Open opens a file for reading.
	Open(name string) (File, error)
	// OpenForRandomReads is Open for a file in which reading ahead would be wasted. It is for files that stay open, of
	// which only so many may: after those it fails with ErrNoSpareDescriptor.
	OpenForRandomReads(name string) (File, error)
	// OpenReadWrite opens a file as it is, or creates it if it is missing.
	OpenReadWrite(name string) (File, error)
	// OpenDir opens a folder so that it can be synced.
	OpenDir(name string) (File, error)
	Remove(name string) error
	RemoveAll(name string) error
	Rename(from, to string) error
	MkdirAll(dir string, mode fs.FileMode) error
	// List returns the names in a folder, in no order.
	List(dir string) ([]string, error)
	Stat(name string) (fs.FileInfo, error)
	// Lock creates a file and holds it until Close, or the end of the process. It fails if the file is already held.
	Lock(name string) (io.Closer, error)
	// GetDiskUsage describes the disk that holds a path.
	GetDiskUsage(path string) (DiskUsage, error)
	// Gatherer returns nil if reads cost no less together than apart.
	Gatherer() Gatherer
	// Together makes calls that wait for the disk, in any order or all at once, and joins their errors. Syncs that overlap
	// share a commit of the file system's journal, and a flush of the disk.
	Together(calls ...func() error) error
}

// File is an open file or folder. It neither changes nor keeps the bytes that it is given to write.
type File interface {
	io.ReadWriteCloser
	io.ReaderAt
	io.WriterAt
	Stat() (fs.FileInfo, error)
	// Sync makes the file durable. SyncData does too, but may leave out what is not needed to read it, such as its
	// times.
	Sync() error
	SyncData() error
	// WriteBack starts to send the first length bytes to the disk, so that a later sync is short. It makes nothing
	// durable.
	WriteBack(length int64) error
	// Preallocate reserves room on the disk where the system can, and leaves the file's size as it is.
	Preallocate(offset, length int64) error
	// Prefetch hints that a range will be read soon.
	Prefetch(offset, length int64) error
}

// Evicter is a File that the kernel caches.
type Evicter interface {
	// Evict hints that the file, which has been synced, will not be read soon.
	Evict()
}

// DiskUsage says how full a disk is. The system may reserve some bytes, which are neither used nor available.
type DiskUsage struct {
	AvailBytes, TotalBytes, UsedBytes uint64
}
