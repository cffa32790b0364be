# 182. Import replaced half of a surrogate pair

**How it showed.** A line whose `text` had `\ud800` was stored with U+FFFD in its place, and `import` exited 0.

**Cause.** Go's JSON decoder replaces such an escape without a word, and only the line's raw bytes were checked.

**Fix.** Such a line is refused. A `value` is kept byte for byte, as before.

**Test.** `TestHalfOfASurrogatePairIsNotReplaced` in `internal/operate/archive`.

**Cost.** None.

**Found by** an independent tester of the operator's tools, on real processes.
