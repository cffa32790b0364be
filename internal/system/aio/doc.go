// Package aio is Linux's asynchronous I/O. Unlike io_uring, it is allowed in containers.
// Its calls never wait for the disk, so they do not tell Go's scheduler.
package aio
