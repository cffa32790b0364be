package homeportv1

import "slices"

// Edits reports whether an operation is an add, a merge or a next.
func (op *Op) Edits() bool { return op.GetAdd() != nil || op.Sets() }

// Sets reports whether an operation is a merge or a next, which set members whatever those held.
func (op *Op) Sets() bool { return op.GetMerge() || op.GetNext() != nil }

// Replaces reports whether an operation is a put or a delete.
func (op *Op) Replaces() bool { return !op.Edits() && !op.GetCheck() }

// WorkedOut reports whether an operation is an add, a merge, a next or a check, or has an `if`.
func (op *Op) WorkedOut() bool { return !op.Replaces() || len(op.GetIf()) > 0 }

// Verb returns "put", "delete", "add", "merge", "next" or "check".
func (op *Op) Verb() string {
	switch {
	case op.GetAdd() != nil:
		return "add"
	case op.GetMerge():
		return "merge"
	case op.GetNext() != nil:
		return "next"
	case op.GetCheck():
		return "check"
	case len(op.GetValue()) > 0:
		return "put"
	}
	return "delete"
}

// WorkedOut reports whether any of a commit's operations is. It is false of nil.
func (c *CommitRequest) WorkedOut() bool { return slices.ContainsFunc(c.GetOps(), (*Op).WorkedOut) }
