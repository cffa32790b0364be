// Package frontdoor groups the packages that a caller's request meets first in the core.
//
//   - router takes each request to a replica that can answer it. It is the only place that acknowledges a write,
//     so the fence that stops a stale region is there, in router/fence.go.
//   - quota charges callers for memory and time, and has them take turns.
package frontdoor
