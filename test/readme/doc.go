// Package readme does what the README tells a newcomer to, in a fresh copy of the sources.
package readme
