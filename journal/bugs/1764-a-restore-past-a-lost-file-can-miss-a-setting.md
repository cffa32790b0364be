# 1764. A restore past a lost file can miss a setting

**How it showed.** If a missing or damaged file of an archive held the only change of a tenant's quota or indexes, `restore --at` a later time warned that settings might be missed, and went on. That fell short of promise U8.

**Cause.** A tenant's next `seq` shows whether a hole had writes of its, but settings have no `seq`.

**Fix.** Each file's summary counts its generation's changes of settings so far. Unless the sound files on both sides of a hole have the same count, every tenant is refused from there to its next copy. The warning is gone.

**Not chosen.** Refusing after every hole is simpler, but one damaged block would cost all tenants up to a day of times.

**Test.** `TestAQuotaThatWasSetInASpoiledFileIsNotMissed`.

**Found by** a model, while it mended bug 1721.
