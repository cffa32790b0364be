# 121. An import ignored part of a line

**How it showed.** A line had `"epoch"` twice, and its tenant was created below the first. A line with two keys and two values put only the second record. A record's line may also have had a `home` or an `epoch`, which did nothing. Each import succeeded.

**Cause.** A member that came again overwrote the first, and a record's line was not checked for a tenant's members.

**Fix.** Both are malformed lines, at which an import stops (`operate/archive/lines.go`). No export or backup has such a line.

**Test.** `TestALineThatCannotBeObeyedInFullIsRefused`, in `internal/operate/archive`.

**Cost.** None.

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
