// Package cli is the command line. root.go lists every command, and the folders beneath hold them by topic, each in a
// file of its name. Package session has what they share.
package cli
