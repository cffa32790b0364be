# 1060. `vouch-after` let epochs fall

**How it showed.** Seed 160671000100. West took over on a dated order, and was restored from older disks despite `vouch-after`. East had lost power. The two confirmed each other, and went on in a generation far below that takeover's. In a story, two regions that were both restored used a generation a second time.

**Cause.** The standing word stood in for the word `recovery` (`mayBeConfirmed`), but had no date. So the raise counted on from what the disks remembered.

**Fix.** The standing word now gives a recovery like any other, with a date (`lease/calendars.go`). That is the latest of three calendars: both directories' leaders' and the witness's. They must be within 30 s of each other, and not behind the disks. The raise waits until the earliest has reached the date, so one right calendar is enough. Otherwise `both_forgot` is listed. Between two sites, or with a takeover open, an operator was needed anyway, and now gives the date too.

**Rejected.**

- Always waiting for an operator. That is what the setting is there to avoid.
- Keeping the generation in the witness's file. A takeover on `witness_stopped` never reaches it.
- One node's calendar. If that is ahead, a harmless power loss makes every later right date too early.

**What stands.** Three calendars that agree on a wrong date are a recovery with a wrong date, and `epochs_unproved` shows it.

**Cost.** An unattended return from a power loss of both regions needs calendars that agree, and takes 5 s longer, plus their difference. Epochs then have 15 digits, as after `recover`. Two answers have a new field.

**Tests.** `test/stories/olddisks/standing_word_date_test.go`, and four planted bugs. The stories that demand an unattended return now have right calendars, and so do half of the seeds with the setting.

**Found by** the simulator's random runs.
