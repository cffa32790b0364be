// Package console drives the console in a real browser, against a cluster of real processes.
//
// It needs Chromium or Chrome. Without one it is skipped, unless HOMEPORT_NEEDS_BROWSER is set.
package console
