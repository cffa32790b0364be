# 739. The consumer stuck on a valid document

**How it showed.** The example's copy had 1234.567890123457 for an amount of 22 digits. A document nested 9,000 deep
stopped it at every start.

**Cause.** It decoded each document and encoded it again.

**Fix.** It cuts the documents out of the page as text, and stores that.

**Cost.** A scanner of twenty lines in the example.

**Test.** `TestTheConsumerCopiesEveryDocumentAsItIs`.

**Found by** an independent test of the clients, made by a model.
