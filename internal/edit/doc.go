// Package edit works out a commit's adds, merges and nexts, and judges its `if` conditions, on the text of JSON documents.
//
// It changes only the bytes of the values that an operation names. Numbers of any size, escapes, the order of members,
// white space and repeated names elsewhere in a document stay as they were.
//
// A document is scanned once, however many operations it has. The paths that they name form a tree of places, and the
// scan takes the document apart only along that tree (place.go). So the time is linear in the request and its
// documents, and the memory beyond those is linear in the request.
//
// Every replica works a commit out for itself, also when it applies its Raft log again under a later release. So no
// change here may alter a result, or whether a commit is refused.
package edit
