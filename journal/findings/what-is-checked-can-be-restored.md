# What is checked can be restored

2027-01-04

**The problem.** One document nested 10,000 deep spoiled every backup. `encoding/json` allows exactly that depth, so the server took the
document, and the line around it had 10,001 levels. The dry run called the file whole, because it only hashed the lines and looked at
their first bytes. The restore stopped at that line, and so did every other tenant's.

## What we found by looking for the class

| Accepted by the server | What it broke |
|---|---|
| A document nested 10,000 deep | Restore and import. Also `--json`: compacting the answer failed, and the document's own line breaks then split the line |
| A tenant created over gRPC with `after_epoch` at its maximum | Restore and import, of every tenant: its epoch needs 33 bits, and a line's had 32 |
| A wide document nested deep | By arithmetic, the console's comparison: half a million paths of 30 kB. What lies below a path of 120 characters is now one field |

An import also replaced bad UTF-8 in a `text` without a word. Line breaks, odd keys, and a megabyte in which every byte is escaped were sound.
`FuzzRoundTrip` now demands that whatever `validate` accepts comes back from an import and a restore byte for byte.

## Options

| | |
|---|---|
| Refuse deep documents | It drops something from the interface, and the backups that already hold one would stay useless |
| Write a deep document as `text` | It does nothing for those backups either |
| **Decode a line one member at a time** | Chosen. The document is then a value of its own, with all 10,000 levels |

The check is now the restore's own reader with nothing at its end, and each line goes through the server's `validate`. That is not free.
On 50,000 records of 500 bytes, on a busy machine, a check took 0.9 to 1.1 µs a record before and 10.5 to 12.0 µs after: about eleven
minutes of one core for 60 million. So with `--tenant` only the chosen tenants are decoded, and the rest only hashed.

A flaw in a line now belongs to its tenant, which is left out whole, since restoring part of a tenant deletes the rest. A tenant that the
cluster refuses no longer stops the others either, until a hundred have failed.

## Not mended

A page of a log over HTTP is deeper than its documents, and a consumer's own parser may refuse it. The server cannot know that parser's
limit; `docs/api.md` says so, and gRPC has no such problem.
