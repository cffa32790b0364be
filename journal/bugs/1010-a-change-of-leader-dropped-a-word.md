# 1010. A change of leader dropped a word

**How it showed.** `vouch disks` was accepted, and a shard's leader stalled before the old lease had run out. The next leader waited for a second word. A new leader of the directory forgot that word too, and also `vouch recovery` and `vouch replaced`.

**Cause.** Only the leader of the moment kept them.

**Fix.** Every node keeps a word for a minute, with the history that it was given for (`Overhear` in `lease/words.go`, and `mirror/words.go`). A leader that is elected in that history acts on it.

**What stands.** In three cases the wait is listed again, and `recover` repeats the word. To act on the old one would be a guess.

- The leader changes over a minute later.
- The *other* region's directory changes leader before it has heard that the former machines are off. Its last leader may have heard those machines since.
- A shard's leader is replaced before it has committed `vouch fork`. Only that leader knew which other side the operator meant.

**Cost.** A `vouch replaced` that the directory could not record now has an unknown outcome.

**Tests.** `test/stories/olddisks/accepted_vouch_test.go`, and three planted bugs.

**Found by** a reading of bug 752's fix, made by a model.
