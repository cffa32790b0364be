# 2338. The manual taught wrong results

**How it showed.** East took Ben's order and died before he had the answer. West, which lacked a delivery, refused the retry. The tutorial's code told him "Too few
oysters", and a replay then placed his order. The example shop's cancellation of 3 was replayed onto an order that had been amended to 5, and two crates vanished.
The tutorial's last block was a syntax error at a prompt.

**Cause.** A refusal does not settle an earlier attempt. The cancellation guarded the status, but worked its adds out from the lines.

**Fix.** To look at `outcome_unknown` would not do: a second click is another call, and its refusal has no such mark, even if the first click was confirmed and then stranded.
So the tutorial makes its refusal true. It closes the basket with a safe write, which every attempt checks for, and which force does not pass. The guide and the example
name in the `if` all that they have read.

**Cost.** The tutorial's shop keeps a record for each refused basket, and in a cut it says "we cannot tell yet" in place of no.

**Test.** `TestTheManualsOrdersAreRightThroughATakeoverAndAReplay` runs the code of both pages as it is printed, and the example's. `TestTheTutorialPrintsWhatItSays` runs at a prompt.

**Found by** a model, testing on real processes.
