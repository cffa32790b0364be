// Package ledger has the commands for what takeovers leave behind: stranded writes, possible losses, and the list of
// the takeovers themselves.
package ledger
