# 1761. Two restores gave one number

**How it showed.** A tenant was deleted and restored in a loop. Two restores 4.2 s apart both went on at 648669300000001.

**Cause.** A restore goes on at a number that follows from the date, and that moved only every 5 s.

**Fix.** It rises by 10,000 with each millisecond, which is more than a tenant can take.

**Later.** A machine whose calendar was behind, or a backup that was dated ahead, still gave one number again. A restore now goes by the later of its machine's calendar and a node's, and does not wait for a backup's date (`restoresAbove`).

**What stands.** If both calendars show the time of an earlier restore, in a cluster that has since been lost, the restore has the same backup, the same empty cluster and the same dates as that one had. Nothing that it can ask differs, so no rule can give another number. A random skip would only make a repeat unlikely, and the date has used the bits.

**Tests.** `TestARestorePassesOneOfAMomentBefore`. `TestARestoreWithTwoWrongCalendarsPassesAnEarlierOne` shows what stands.

**Found by** an independent test, made by a model.
