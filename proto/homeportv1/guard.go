package homeportv1

// A request's guards, bounds and filters are pointers, such as Op.IfMatch. Nil means none. One that points to "" is
// refused, so that the ETag of a read that failed cannot make a write unconditional. Set one with new(etag).

// NilIfEmpty returns a guard, bound or filter for a caller to whom "" does mean none.
func NilIfEmpty(value string) *string {
	if value == "" {
		return nil
	}
	return new(value)
}
