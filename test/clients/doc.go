// Package clients holds the Go, Python and TypeScript clients to one set of scenarios, and runs the latter two's own
// tests. It installs each client in a folder outside the checkout, as an application would.
//
// A scenario speaks to a client through its driver: driver/main.go, sdk/python/tests/driver.py or
// sdk/typescript/test/driver.ts. That is a process with one client, made from the cluster.json that it is given. For
// each line of input, an order in JSON, it prints a line with the outcome: a "value", or an error's "code", "detail"
// and "outcome_unknown".
//
//	create   makes the tenant, with the value as its home
//	put      saves the value under the key
//	add      adds 1 to the record's /n, and gives the sum
//	get      gives the record
//	records  gives all the tenant's records, as one object
//	begin    reads the first record of a list; finish reads the rest
//	replay   waits until the ledger is complete, replays the tenant's open items, and gives the first key of each
//	follow   reads on in one iterator of the feed until its copy of the tenant has the key, and gives the copy
//	expire   has the tenant's records expire by /until, and gives the keys of the first expiry in the feed
//	copy     saves the record again under by-get, by-list and by-feed, as each of those has read it
//	crowd    makes as many adds at once as the value says
//	hurry    gets the record, cancels each call that takes half a second, and goes on until one succeeds
//	cancel   has that many callers get the record named by their number, and cancel calls at random
//	linger   begins that many followers of the tenant "quiet", and as many repeats of a put that needs both regions
//	close    closes the client, and gives the error of the first of those puts
//	drain    reads the feed until it has caught up. The Go client has no such call
//	export   gives the session; import takes one up. The Go client has neither
package clients
