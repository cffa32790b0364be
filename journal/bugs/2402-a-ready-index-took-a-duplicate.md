# 2402. A ready unique index took a duplicate after a takeover

**How it showed.** `index create --unique` said "ready" while the other region had only the build's first steps. After an automatic takeover the index was `building` again, took a duplicate, and failed for good.

**Cause.** Only the definition was safe. The step that ended the build was an ordinary entry.

**Fix.** From level 5, an index that covers every record stays `building` until the other region has that step. One more entry then makes it `ready`.
If that one is stranded, the survivor's index refuses duplicates all the same, and is ready after one step.

**Cost.** One round trip for each build of over 32 records. No index becomes ready in a cut.
`TestTheSurvivorFinishesABuildWhoseStepsWereStranded` had waited for `ready` in a cut, and now demands `building` and a refused duplicate.

**What is left.** Below level 5 ([2451](2451-indexes-before-the-upgrade-is-finished.md)) it is as before.

**Test.** `TestAnIndexThatWasReadyRefusesADuplicateAfterATakeover`.

**Found by** a model, testing on real processes.
