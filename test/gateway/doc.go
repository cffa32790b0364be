// Package gateway tests `homeport gateway` in front of real processes: what it adds to a node's API, and what its
// callers cannot do to each other. That it serves that API is tested in test/contract.
package gateway
