# 2502. A node may dump its core

**How it showed.** By reading. The units of the node and the witness lacked `LimitCORE=0`, so a crash could write documents and keys outside the data folder, where no purge reaches them.

**Cause.** Each unit has its own list of limits, and nothing compared them.

**Fix.** Both have the line.

**Cost.** To get a dump, an operator must override it.

**Test.** `TestNoUnitAllowsACoreDump`.

**Found by** a model, by reading.
