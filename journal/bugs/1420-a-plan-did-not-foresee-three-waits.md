# 1420. The plan of `recover` did not foresee three waits

**How it showed.** With [1241](1241-a-plan-leaves-out-the-shards-takeover.md) mended, 4 of 200 random combinations of faults still stopped at a step that the plan had not shown.

**Cause.** Some waits show only once another has ended, and `foresee` lacked three:

| Listed at the question | Behind it |
|---|---|
| `voters_missing`, while the other region is fenced and lists nothing | `both_forgot` |
| `voters_missing`, with the link up | `credentials_frozen` |
| `lease_lapsed`, just after a restart | `predecessor_may_run` |

**Fix.** The plan shows those steps as ones that may be needed. All of 720 combinations then took one run.

**Cost.** In those states the operator is asked to check an assumption that may not be used.

**Test.** Seeds 15, 41 and 81 of `TestRecoverEndsRandomCombinationsOfFaults`.

**Found by** a wider run of that story, made by a model.
