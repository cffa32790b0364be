package validate

import (
	"cmp"
	"unicode"
	"unicode/utf8"

	"tidewell.dev/homeport/internal/core/generation"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A key is UTF-8 with no control character. So it never holds the bytes 0x00 and 0xFF, which the store uses to join a
// key to its tenant and to bound a range.

// validKey refuses what no record or sequence can be called.
func validKey(what, key string) *pb.Error {
	switch key {
	case "":
		return Invalid("%s is empty; it must have 1 to %d bytes", what, limits.NameLength)
	case ".", "..":
		return Invalid("%s cannot be %q, which a URL cannot hold", what, key)
	}
	return validStartOfKey(what, key)
}

// validStartOfKey is for a prefix or a bound.
func validStartOfKey(what, text string) *pb.Error {
	switch {
	case len(text) > limits.NameLength:
		return Invalid("%s may have %d bytes, and %.40q... has %d", what, limits.NameLength, text, len(text))
	case pb.PlainName(text):
		return nil
	case !utf8.ValidString(text):
		return Invalid("%s must be UTF-8, and %.40q is not", what, text)
	}
	for _, c := range text {
		if unicode.IsControl(c) {
			return Invalid("%s may have no control character, and %.40q has %U", what, text, c)
		}
	}
	return nil
}

// validTarget checks what an operation names: a record, a sequence, or both.
func validTarget(op *pb.Op) *pb.Error {
	switch next := op.Next; {
	case next == nil:
		return validKey("a key", op.Key)
	case next.Number != 0:
		return Invalid("a next cannot choose its number")
	case next.RestoresEpochAbove != 0 && (next.RestoresAbove == 0 || next.RestoresEpochAbove > limits.RestoredEpoch):
		return Invalid("only a restore sets restores_epoch_above")
	case next.RestoreUndoes != nil:
		alone := next.Sequence == "" && next.RestoresAbove == 0 && op.Key == ""
		return That(alone && next.RestoreUndoes.First <= next.RestoreUndoes.Last, "only a restore sets restore_undoes")
	case next.RestoreEnded:
		return Invalid("only a restore sets restore_ended")
	case next.RestoresAbove != 0:
		fromDate := next.RestoresAbove > generation.Epochs(1) && next.RestoresAbove < limits.HighestNumber
		return That(fromDate && next.Sequence == "" && op.Key == "", "only a restore sets restores_above")
	case next.RestoreOnlyDeletes:
		return Invalid("only a restore sets restore_only_deletes")
	default:
		return cmp.Or(validKey("a sequence's name", next.Sequence), validKey("a key", cmp.Or(op.Key, "none")))
	}
}
