// Package upgrade takes clusters of real processes from one release to the next: one node at a time under load, and
// all at once on the folders that the previous release has written.
package upgrade
