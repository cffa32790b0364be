# 1600. A leader answered a query before the upgrade was finished

**Seen.** In the test of an upgrade, a list of an index was `not_found`, and not `conflict` with the advice to finish the upgrade.

**Cause.** The feature level is checked on the loop, and a replica answers a list without the loop. A follower's refusal went on to the loop, but a
leader's was final. The story had asked only one node, which was a follower.

**Fix.** Below the level, a replica declines such a list. The story asks every node.
