# 709. An incomplete backup replaced another

**How it showed.** A second incomplete backup replaced the only file that had a tenant's recent records.

**Cause.** Each was renamed to `FILE.incomplete`.

**Fix.** It reserves the first free name, with a number if needed.

**Cost.** Such files pile up until somebody deletes them.

**Test.** `TestAFileThatIsKeptElsewhereReplacesNothing`.

**Found by** an independent test of the tools, made by a model.
