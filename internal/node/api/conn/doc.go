// Package conn keeps callers' connections, beneath the protocols that package api speaks over them. It sees that what
// a caller makes the process do or hold is charged to that caller, even if no handler ever hears of it.
//
// A connection goes through these stages:
//
//  1. It is accepted (Table.Listen). If the strangers' pool is busy it waits in the lobby, with no goroutine and no
//     buffer (lobby.go).
//  2. It joins the Table as a stranger's, and is on probation until its first token has been judged (probation.go).
//  3. A valid token moves it to the pool of known callers (Connection.UsedBy). When a pool is full, the owner that
//     holds most loses connections (table.go). The number of open files bounds the pools too (descriptors.go).
//
// Throughout, a Connection hands over bytes only in a turn of package gate (connection.go). The layers above it count
// what TLS (tls.go) and net/http (http.go) hold; package api does the same for gRPC. A Thaw (thaw.go) and the kernel
// (hangup.go) say whether a request that was read may be one that its caller has given up.
// A busy connection of HTTP is read in its poller's turn, and not in one of its own (polled.go).
//
// Its invariants:
//
//   - No byte from a caller is handed over outside a turn, and no turn is held while waiting for a caller.
//   - An open connection has one owner, and a pool holds the sum of what its connections are charged for.
//   - Strangers displace only strangers.
//   - A new connection is never closed for time that the node took to hear it.
//   - Locks are taken in this order: the lobby's, the table's, a connection's.
package conn
