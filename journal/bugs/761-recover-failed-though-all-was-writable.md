# 761. `recover` failed though every tenant was writable

**How it showed.** West had taken over, and East returned in a cut. `recover` gave a word three times, and said that the cluster had not recovered.

**Cause.** It declared East's former machines off, which ends no wait of a region that is deposed and cut off.

**Fix.** It plans no such word.

**Test.** `TestRecoverGivesNoWordToADeposedRegionThatIsCutOff`.

**Found by** an independent test of the tools, made by a model.
