// Package lab has the commands that try Homeport out: a cluster on one machine, load, and the checking of a history.
package lab
