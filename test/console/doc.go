// Package console drives the console in a real browser, against a cluster of real processes.
// States that take long to reach are shown to it by a mock of the API.
//
// It needs Chromium or Chrome. Without one it is skipped, unless HOMEPORT_NEEDS_BROWSER is set.
package console
