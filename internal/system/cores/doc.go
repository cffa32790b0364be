// Package cores says which of the machine's cores a process may run on, and starts processes on chosen ones.
// Only Linux has a way to choose. Elsewhere every process runs on every core.
package cores

// Set is the numbers of some cores, in rising order.
type Set []int
