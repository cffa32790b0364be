# 142. A long poll began its wait again

**How it showed.** A poll of a log was to wait 30 s, and its node died after 15. Through a gateway it failed after 40 s, in place of an empty page after 30.

**Cause.** Each attempt asked for the whole wait, and the call has only 10 s to spare.

**Fix.** A later attempt asks for what is left (`shortenPoll` in `client/call.go`).

**Test.** `TestARepeatedPollWaitsOnlyForWhatIsLeft`, in `client`.

**Cost.** None.

**Found by** an independent tester of the clients, on real processes.
