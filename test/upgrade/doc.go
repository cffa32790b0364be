// Package upgrade takes a cluster of real processes from the previous release to this tree, under load.
package upgrade
