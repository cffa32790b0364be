// Package readme does what the README tells a newcomer to, in a fresh copy of the sources, and
// follows every link in the documents.
package readme
