# Checking JSON, and importing it

2027-01-08

**The problem.** Every byte of every document is checked as it comes in, and `json.Valid` calls a function for each. An import also decoded each line with `encoding/json`, and took 27 µs a record in the command alone.

## The validator

| The best of three or five runs on a busy machine | 4,096 random documents of 470 bytes, µs each, in two sittings | One string of 44 KB, µs |
|---|---|---|
| `json.Valid` | 1.8; 2.4 | 133 |
| `tidwall/gjson` | **0.84; 0.95** | 35 |
| [`rawjson`](../../internal/rawjson/rawjson.go), which is ours | 1.04; 1.42 | **13** |

In a third sitting `json.Valid` took 2.7 µs, `jsontext` 2.1, `segmentio/encoding` 1.8, `valyala/fastjson` 1.7 and `gjson` 1.1.

We expected to beat `gjson`, and on short tokens we do not. But it recurses without a limit: a megabyte of `[` took 128 MiB of stack, for which no caller would be charged. To bound the depth first takes a second pass that knows
where strings end, which is most of a validator. So ours is a loop, and it also finds the end of a value for the import's lines. A test compares it with `json.Valid` on every change of one byte in a sample, and so does a fuzz target.

## Import and restore

`go run ./benchmarks/interfaces -only import BINARY`, in records a second. "Before" is `73bbc480`. The servers' own cost for a record fell from 120 to 40 or 49 µs meanwhile, by work on the store and on compression.
**We did not separate their part from the commands',** whose CPU for a record fell from 27 to 8.5 µs in an import, and from 38 to 16 in a restore.

| On 32 quiet cores, one run each | Before | With the first three changes | With all four |
|---|---|---|---|
| Import of 200 tenants of 1,500 records | 38,800 | 148,900 | 159,300; 176,700 |
| Their restore | 31,600 | 88,900 | 134,000; 135,000 |
| Their export | 114,500 | 284,900 | 273,000; 289,800 |
| Import of one tenant of 150,000 | 43,600 | 62,700 | 71,400 |
| Its restore | 20,100 | 49,800 | 69,400 |

| On 8 crowded cores, one run each | Import | Restore |
|---|---|---|
| Documents of 50 KB | 337 to 1,246 | 348 to 645 |
| 2,000 tenants of 3 records | 520 to 3,542 | 870 to 3,838 |
| 100 tenants of 300, with their lines mixed | 1,878 to 29,261 | 18,426 to 19,406 |

1. Lines are cut up by `rawjson`, and written without `fmt`.
2. Work under way is bounded by its bytes, and by 256 tenants where it was 32. A small tenant's time is all the wait for its creation to cross the link.
3. An import joins the lines that a tenant has waiting into one commit. A restore makes four of a tenant's commits at once, after those that free room.
4. A backup's lines are parsed on all processors. The file is read twice, and the first reading sends nothing.

**Left slow.** An import of one tenant gains only 1.6 times, since it promises that the lines take effect in order, and so makes one commit at a time. A small restore is mostly its fixed waits.
Export, backup and restore still hold each tenant whole in memory.
