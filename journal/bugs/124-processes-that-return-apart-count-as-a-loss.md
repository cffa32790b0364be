# 124. Processes that return seconds apart count as a possible loss

Still open.

**How it showed.** In a cut, two processes of a shard were stopped on machines that stayed up, and started 5 s apart. The region listed a possible loss, and waited for `vouch region` or the heal.
Promise D14 says that it goes on by itself, and lists no loss. With the link up it costs an alarm and an epoch bump.

**Cause.** It is the price of [bug 3's fix](03-a-former-folder-passed-for-current.md). The first process waits 3 s for the second, and then cannot rule out that it has itself run on another machine meanwhile.

**Why it is open.** A longer wait only moves the limit, and holds up every restart beside a machine that is really dead. The shortcut that covered this case rested on a clock, and could lose a write.
The latecomer's proof could in principle withdraw the suspicion, but by then the others have begun a new history. That was not tried.

**Test.** `TestProcessesThatRestartSecondsApartInACutNeedNoOperator`, in `internal/core`, is expected to fail.
