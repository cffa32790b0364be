// Package faults holds the tests that break real processes under load.
//
// Each test starts a cluster, records the traffic of package recorder against it, does its damage,
// and ends with finish: the cluster must recover, and package history must find no violation of P1
// to P6. On top of that each test has expectations of its own.
//
// The tests know only the public interface. They wait for conditions, and sleep only to show that
// something does not happen. docs/development/testing.md says how to look into a failure.
package faults
