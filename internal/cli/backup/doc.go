// Package backup has the commands that copy tenants to a file and back: backup, restore, export and import.
// operate/archive does the work.
package backup
