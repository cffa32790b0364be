# 2203. Both regions wait after an upgrade amid faults

**How it showed.** In seed 10132007401466 on a0370cc6, both regions stayed `fenced` and asked for `homeport recover`. The checker expected no need of an operator.

**Cause.** It is the simulator's, and the upgrade had long ended. Two of East's nodes had restarted, and waited for the third, which was cut off. A fault then gave East `vouch region`. That word ends such a wait (`Host.Hurry`), so the directory went on without its third voter, and began a history that no other site recorded. West had just lost all its disks. So neither region could confirm the other, and the manual says that they then wait for an operator.

The simulator expects a new history after a word for the disks that comes while a machine is missing, but not after a word for the region. With both counted, the seed passes on a0370cc6.

**Fix.** The simulator counts a word for the region too, but only if a machine is missing at the moment when it comes, as the product does. It excuses only the need of an operator, and no loss or answer.
We first left the simulator alone, since a change of timing had made the seed pass. The next change made it fail again.

**Was the wait necessary?** Yes. A second reader, which was a model, replayed the seed at `03800b89`. East's new history was confirmed only by the word, and had no lease when West lost its disks. So nobody remembered, and East's predecessor had been a survivor, whose lease cannot be waited out. Only an operator can end that.

The reader also told the story by hand, with two restarted processes and a third node cut off. With no word, or with one that was taken, the cluster recovered by itself from the loss of West's disks. It waited once, when the word had ended the directory's wait and was then refused, since the election took longer than the word's 4 s. That refusal says to give the word again. So the simulator rightly counts a word when it is sent, and not when it is taken. That a refused word has this effect is [bug 2740](2740-a-refused-word-ends-the-wait-for-a-machine.md).

**Test.** The seed is kept.

**Found by** [fresh seeds](../findings/seeds-that-still-fail.md#not-traced).
