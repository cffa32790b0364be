# 2656. A takeover shifted no number

**How it showed.** Seed 152008500819. After many takeovers on an operator's word, a stranded order and one of the survivor's had the same number, though a takeover lay between them.

**Cause.** A raise had taken the tenant's epoch to a later generation with 44,002 fewer takeovers, which is worth less. The shift was worked out from the last break alone, and was raised by one step if that came to less. The stranded owner took its first number after the raise, and the survivor its first after the takeover. Both began at the same shift, and both added that one step.

**Fix.** The shift passes each break in turn, so it depends on the history and not on when numbers were taken. A break that is worth less counts from the start of the last generation, so that two rivals' such breaks differ too.

**Cost.** It needs level 5. Numbers are as before unless a raise lowered the epoch's worth.

**Test.** `TestAShiftDoesNotDependOnWhenNumbersWereTaken`, `TestRivalsThatAreRaisedToLesserEpochsPart` and the seed.

**Found by** the simulator. A model traced it.
