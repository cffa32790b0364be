// Package session is what the commands share. Remote wraps a command that acts on a running cluster, and connects it.
// regions.go asks both regions. terminal.go, table.go and format.go print words or JSON.
package session
