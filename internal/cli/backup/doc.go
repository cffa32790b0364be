// Package backup has the commands that copy tenants to files and back: backup, restore, history, export and import.
// operate/archive does the work.
package backup
