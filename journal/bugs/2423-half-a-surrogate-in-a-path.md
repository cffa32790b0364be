# 2423. Half of a surrogate pair in a path named another member

**How it showed.** An `add` whose path was `"/\ud800"` changed the member that is named U+FFFD.

**Cause.** Package json replaces such an escape. Keys were decoded strictly, and paths were not.

**Fix.** The paths of `add` and `next`, and an index's fields, are decoded as keys are, and refused with `invalid`.

**Test.** `TestHalfOfASurrogatePairInAPathNamesNoOtherMember`.

**Found by** a model, testing on real processes.
