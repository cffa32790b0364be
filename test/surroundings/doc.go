// Package surroundings checks that real processes outlive what their machine does to them: signals, a log that
// nobody reads, a low limit on open files, and a planned stop.
package surroundings
