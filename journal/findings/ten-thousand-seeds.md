# Ten thousand seeds

`make simulate` ran 10,750 fresh seeds on `fd083569`, 5,000 of them with damaged disks. Eleven failed. Bugs 480, 481, 482 and 501 were fixed afterwards. The same 5,000 with copies then passed on `01daf6ca`. **The others were not repeated.**

| From | Seeds | Failed |
|---|---|---|
| 3,044,000,000, with copies | 5,000 | 5 |
| 1,044,000,000, 1,045,000,000 and 1,046,000,000, with damage | 1,500, 1,750 and 1,500 | 6 |
| 153,644,000,000 and 141,644,000,000, with all kinds of traffic | 250 each | 0 |
| 44,000,000 and 2,044,000,000 | 250 each | 0 |

| Seeds | Cause | State |
|---|---|---|
| 1045000199, 1046000333, 1046001408 | [Bug 420](../bugs/420-an-overwritten-record-is-filed-after-damage.md), going by the complaint | Open |
| 1044001105 | Both regions wait for `homeport recover`, and the simulator sends no operator. All of West restarted on damaged logs, while all of East's stores were unreadable and one was ruined. The wait is probably right, but that was not shown | Still fails |
| 3044004767 | [Bug 482](../bugs/482-one-region-lists-a-loss-of-the-others-copies.md) | Fixed |
| 3044001634, 3044002094, 3044002590, 1044000380 | [The checker or the simulator](six-seeds-with-copies.md#five-more-on-main) | Mended |
| 3044000276 | The last list of takeovers was read while West was unconfirmed, and said so | The checker reads it again |
| 1044001086 | A reader sent a log's mark with an earlier offset. The later counts, and the checker ignored the mark | Mended in the checker. Changing the reader also passed, but only by changing the run |

The rate is about one in 1,000, as it was on `25bedfdd` before a dozen fixes. Few failures share a cause, so expect more.
