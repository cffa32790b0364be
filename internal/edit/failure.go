package edit

import (
	"errors"
	"fmt"
)

// failure is why a record does not allow an operation.
type failure struct{ reason, text string }

func (f *failure) Error() string { return f.text }

// Failf returns an operation's failure. The reason is a value of pb.FailedOp.Reason, and the text ends a sentence that
// begins with the record's key.
func Failf(reason, format string, args ...any) error {
	return &failure{reason, fmt.Sprintf(format, args...)}
}

// ReasonOf returns the reason that Failf was given, or "" for any other error.
func ReasonOf(err error) string {
	if f, is := errors.AsType[*failure](err); is {
		return f.reason
	}
	return ""
}
