package homeportv1

// The values of FailedOp.Reason.
const (
	// ReasonETag says that the record has another ETag than if_match, or exists in spite of if_absent.
	ReasonETag = "etag"
	// ReasonIf says that the record does not hold what `if` asks for.
	ReasonIf = "if"
	// ReasonMin and ReasonMax say that an add's sum would pass that bound.
	ReasonMin = "min"
	ReasonMax = "max"
	// ReasonMissing says that there is no record, or nothing at the operation's path.
	ReasonMissing = "missing"
	// ReasonType says that the path leads to the wrong kind of value, or through a name that an object has twice.
	ReasonType = "type"
	// ReasonOverflow says that the result would be too large an integer.
	ReasonOverflow = "overflow"
	// ReasonUnique says that the record would break a unique index.
	ReasonUnique = "unique"
)
