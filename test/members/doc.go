// Package members holds the tests that change a running region's machines. Buyers write and read
// through the Go client all the while, and not one of their requests may fail or be applied twice.
package members
