# 268. `homeport recover` stopped at a wait that came late

**How it showed.** `TestRescheduling` failed once, on real processes. The command gave its first words, and then refused to declare West's former machines off, since it had not asked about them.

**Cause.** East had forgotten, and West had no lease, so West needed that word too. A directory lists no wait in the first moments of a contact, and West had listed none when the plan was shown.
Its directory had held an election just then.

**Fix.** The plan foresees that word for any region that is not serving while the other has restarted (`foresee` in `operate/recovery/plan.go`).

**Test.** `TestTheOperatorIsAskedAboutTheFormerMachinesOfAPeerThatHasNoLease`.
