# 2740. A refused word ends the wait for a machine

**Open.**

**How it showed.** East is cut from West and the witness, and two of its processes stop. One returns, and [waits for the other](124-processes-that-return-apart-count-as-a-loss.md). An operator gives `vouch region` for a history that is not the present one, and gets `conflict`, with no doubt about the outcome. The second process returns, and the links heal.

East then lists two possible losses. Without the word it lists none. Between two sites, the same story left East taking no write 20 s after the heal, where without the word it took one. In [2203](2203-both-regions-wait-after-an-upgrade.md) the word was refused because the election outlasted it. No write is lost.

**Cause.** `vouchRegion` in `frontdoor/status/words.go` tells every node to stop waiting (`Host.Hurry`) before anybody has judged the word. The groups then go on without the missing voter, and begin new histories. [Bug 132](132-a-dry-run-ended-the-wait-for-a-machine.md) was the same mistake for a failover.

**Why it is not fixed.** No fix has been tried, since none is a few safe lines. Only the directory's leader can judge the word, and the directory may be among the groups that wait. So to end the wait only for a word that was taken would leave that word refused for ever.
Each node could check the histories that a word names, but a word can also be refused after the election. Such a refusal should at least say that the wait has ended.

**Test.** `TestARefusedWordForTheRegionEndsNoWaitForAMachine`. It passes with no word, and is expected to fail with one.

**Found by** a model, by reading. Another wrote the story.
