# 2362. The console rewrote users' keys

**How it showed.** A refusal named `u West holder` for `u west holder`. The joiners inside an emoji or a Persian word were shown as `\u200d` or `\u200c`, so a copied key was not
found. A long value was cut inside an emoji. The commands printed keys in Go's syntax: a shell read some as other keys, and would run what stood between backticks.

**Cause.** One function gave regions their capitals in all of the server's words, and took every backtick for code. Another escaped each invisible character, in keys as in
documents. Excerpts were counted in UTF-16 units.

**Fix.** A key is on the page as it was written. The style sheet labels an invisible character and isolates it, so look-alikes still differ and the label is not copied.
What the server quotes is shown as a key. Regions get capitals only in the verdict and the dry run's warnings, which name no tenant. Excerpts end between graphemes.
The commands quote a key, in lists and in refusals, so that bash or zsh reads it back.

**What stands.** Inside a document, an invisible character that is no part of an emoji is still a JSON escape. That is the same value, and a megabyte of them would
otherwise be 300,000 elements. The API's `detail` still quotes in Go's syntax.

**Cost.** A script that parsed a table of keys meets other quotes. `--json` is unchanged.

**Test.** `TestUsersTextIsShownExactly`, `TestKeysThatCanBeSeenArePrintedAsTheyAre` and `TestAShellReadsAPrintedKeyBack`.

**Found by** a model, testing on real processes.
