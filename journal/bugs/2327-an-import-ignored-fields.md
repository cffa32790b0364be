# 2327. An import ignored some of its input

**How it showed.** With `prefx` for `prefix`, an index for carts deleted orders. Of two lines with settings only the last counted. Joined files were refused for their byte order marks.

**Cause.** Definitions were read by a decoder of the import's own, which skipped unknown members. So were `max_bytes: null`, `numbers`, and a record's empty `home` or `epoch`.

**Fix.** The API's decoder reads definitions. Each member is obeyed, or refused by its name. All of a tenant's lines are merged, and an index that clashes with the tenant's or an earlier line's stops the import at its line, as the dry run says. Any line may begin with a byte order mark.

**Cost.** One read for each line with indexes.

**Test.** `TestTheToolsFindEachObstacleBeforeTheyWrite`.

**Found by** a model, testing on real processes.
