// Package aio is Linux's asynchronous I/O. Unlike io_uring, it is allowed in containers.
package aio
