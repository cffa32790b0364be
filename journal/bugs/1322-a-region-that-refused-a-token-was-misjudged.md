# 1322. A region that could not judge a token was misjudged

**How it showed.** A node of a region that was taken over takes only the bootstrap token. Given another, its console said that the region "may well be serving", and `homeport status` said to check the file's addresses.

**Cause.** Both took a refusal for silence.

**Fix.** Two findings name that state, and the console says that the region may have been taken over. A finding alone did not help on real processes: with two nodes dead, the client's error was that of its last attempt, "connection refused". So after a failure the command asks each address once (`RefusalOfStatus`).

**Tests.** The two examples that "cannot judge a token" in `TestTheConsoleAndTheCommandGiveOneVerdict`, whose regions each have two dead nodes.

**Found by** an independent test of the console, made by a model.
