# 2702. A restore and a recovery can use up a tenant's numbers

**Open.** It is a refusal: no number is wrong or given twice.

**How it showed.** A tenant was restored into another with the date in 2040, and the cluster then recovered by date. `next` failed with `overflow`.

**Cause.** Each of the two shifts [the numbers](../decisions/numbers.md) by what the date is worth, which is 3.2 × 10¹⁴ for each year since 2025. From about 2039 twice that passes 2⁵³.

**What was weighed.** Neither was built.

| Option | Why not |
|---|---|
| Take less only where the sum would overflow | A forgotten recovery of the day before may have stayed just below 2⁵³, and nothing is left above that |
| Keep what the restore added as a credit, and take it off the next recovery's shift | The shift must still rise with the date, or two rival recoveries share one, and must pass a forgotten bump of 10¹³. That needs a margin, and a second rule where the credit is the larger. At the border of the two a later recovery gets the lower shift, and a number can be given twice |

A refusal in twelve years is better than a risk of that today. The lasting mend is a cheaper date: fewer than 5 × 10⁷ numbers for each 5 s. That changes every stored epoch's meaning.

**The gap of 10¹³ after a power loss** is no fault of this kind. A region that may have forgotten numbers cannot know how many, so any design must skip, and [the API](../../docs/reference/api.md#numbers) says by how much.

**Test.** `TestATenantThatIsRestoredIn2040GivesNumbersAfterARecovery`, marked.

**Found by** a model, by reading.
