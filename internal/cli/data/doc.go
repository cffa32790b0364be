// Package data has the commands that read and write records, and those that follow the change feed and the logs.
package data
