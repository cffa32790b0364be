package keyspace

// Size is what a tenant holds, or a change in that. A record counts for its key and its document as the
// client sent them, so the figure does not depend on how well they compress.
//
// Only the owner's region reads what a write replaces. The write's entry carries the change, which the
// other region adds and an undo subtracts.
type Size struct{ Records, Bytes int64 }

func (s *Size) Add(other Size) { s.Records, s.Bytes = s.Records+other.Records, s.Bytes+other.Bytes }

func (s *Size) Subtract(other Size) { s.Add(Size{-other.Records, -other.Bytes}) }

// Quota is one more than the most bytes that a tenant may hold, so that its zero value is no quota.
type Quota uint64

func QuotaOf(maxBytes *uint64) Quota {
	if maxBytes == nil {
		return 0
	}
	return Quota(*maxBytes + 1)
}

func (q Quota) MaxBytes() *uint64 {
	if q == 0 {
		return nil
	}
	return new(uint64(q - 1))
}

func (q Quota) OrDefault(maxBytes uint64) Quota {
	if q == 0 && maxBytes != 0 {
		return QuotaOf(&maxBytes)
	}
	return q
}

// HasRoomFor reports whether the quota allows so many more bytes, of records and of the rows of indexes.
func (r *Row) HasRoomFor(added int64, defaultMaxBytes uint64) bool {
	q := r.Quota.OrDefault(defaultMaxBytes)
	return q == 0 || added <= 0 || Quota(r.Size.Bytes+r.IndexBytes+added) < q
}
