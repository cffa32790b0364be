# 713. A deletion took another tenant's stranded writes

This is the second half of [340](340-a-stranded-write-entered-a-namesake.md). Each stranded write now says whose it is, which costs about 13 bytes an item.
The test is `TestADeletionSparesAWriteThatWasStrandedApartFromItsCreation`.
