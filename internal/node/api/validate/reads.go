package validate

import (
	"cmp"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func validList(r *pb.ListRequest) *pb.Error {
	if r.Index != nil {
		return validIndexList(r)
	}
	return cmp.Or(
		That(r.Eq == nil, "eq is only for a list of an index"),
		validName("tenant", r.Tenant),
		validStartOfKey("a prefix", r.Prefix),
		validStartOfKey("start", r.GetStart()),
		validStartOfKey("end", r.GetEnd()),
		validPage(r.Cursor, r.Limit),
		validListCursor(r),
		validWait(r.GetAfter(), &r.WaitMs),
	)
}

func validListCursor(r *pb.ListRequest) *pb.Error {
	cursor, ok := pb.ParseListCursor(r.Cursor)
	ofSnapshot := pb.ParseMoment(cursor.Moment).Token != ""
	return cmp.Or(
		That(ok, "the cursor is damaged or of another list; send the last page's next exactly as it was given"),
		That(r.Cursor == "" || r.Snapshot == ofSnapshot, "give snapshot with every page of a list, or with none"),
	)
}

func validGetMany(r *pb.GetManyRequest) *pb.Error {
	if len(r.Keys) > limits.PageItems {
		return TooManyKeys()
	}
	for _, key := range r.Keys {
		if refusal := validKey("a key", key); refusal != nil {
			return refusal
		}
	}
	return cmp.Or(
		validName("tenant", r.Tenant),
		That(len(r.Keys) > 0, `"keys" must name at least one record`),
		validWait(r.GetAfter(), &r.WaitMs),
	)
}

func validSnapshot(r *pb.SnapshotRequest) *pb.Error {
	return cmp.Or(
		validName("tenant", r.Tenant),
		validStartOfKey("start", r.GetStart()),
		validStartOfKey("end", r.GetEnd()),
		That(r.Limit <= limits.SnapshotPageItems, "limit is more than a page can hold; leave it out"),
		validText("a token", r.GetAfter(), limits.OpaqueBytes),
		validText("a moment", r.GetMoment(), limits.OpaqueBytes),
		That(r.GetMoment() == "" || pb.ParseMoment(r.GetMoment()).Token != "", "the moment is damaged; send it as it was given"),
		That(r.GetMoment() == "" || r.GetAfter() == "" && !r.Hold, "only the first page of a snapshot takes after or hold"),
	)
}

// TooManyKeys refuses a read of more records than a page has.
func TooManyKeys() *pb.Error {
	return TooLarge("one read may have %d keys; split it", limits.PageItems)
}
