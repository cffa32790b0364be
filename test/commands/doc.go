// Package commands runs the command line, and the Python example, against clusters of real processes.
package commands
