# 920. A stale verdict voided a vouch

**How it showed.** West had taken East's directory for a stranger. A `vouch region` for East was accepted, but East took no lease, and both regions went on waiting.

**Cause.** East asks West at once after a word. West may answer that ask before it has judged the word, and repeats that East is supplanted. East took that for a verdict on the word.

**Fix.** East disregards such answers to the asks of the first half second.

**Cost.** After a false word, a supplanted directory renews its lease for that much longer.

**Test.** `TestADirectoryThatForgotAReplacementMakesNoSecondWriter`, which met the race once the fix of [751](751-a-change-of-leader-voided-a-vouch.md) had moved the word by a beat.

**Found by** the project's own tests.
