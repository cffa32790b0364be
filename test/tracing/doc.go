// Package tracing follows requests through real gateways and nodes, to a collector of its own and to their logs.
package tracing
