# No add rests on an override

2027-01-10

**The problem.** A condition keeps a stranded add from counting twice. A tester showed that force could make the condition true again, by
replaying an earlier write of the same order ([1570](../bugs/1570-a-forced-write-meets-the-next-guard.md), [1571](../bugs/1571-force-restocks-what-was-never-taken.md)).

Only the last option was built. The others failed on paper.

| Option | Why not |
|---|---|
| Make every `if_match` a guard | A merge with no condition, forced over a cancellation, does the same harm |
| Refuse a conditional add whose record has a conflict | In 1571 the last item has none: it follows the write that it found. And `if active` on a busy stock record would refuse every order |
| Note on the item that it was forced | This was the first guess. The note must then pass along every later edit, a client's too. And two of the forms need no force |
| **Mark the fields** | Kept. Entries already carry marks to both regions, a retraction undoes them, and they end with the tenant's watch |

**The rules.**

1. An ETag matches a write made again only if the record has the document that the write left, and that write replaced nothing later. This needs no state, so it holds before an upgrade is finished too.
2. A replay overrides if a record that it puts, deletes or merges into has a conflict, or another document than it found, or if one of its conditions rests on an override. It marks all that it puts, deletes and merges. A plain commit's entry does not keep its conditions, so one overridden record marks the whole commit.
3. A condition of a commit with an add fails if it looks at such a mark from after its own takeover. An `if` looks only at its fields, and `*` or `if_none_match` only at whether the record exists.

An add overrides nothing. Otherwise a recount of the stock, which makes every stranded order `written`, would block each order's cancellation.

**The price.** A mark stays although a client writes the record again, so some sound commits are refused. They are listed as `guard`, and need a commit in their place.

**The checker** demands rule 1. The history does not show which replays overrode, so for rules 2 and 3 it only stops predicting that such a commit passes. Stories and planted bugs hold those two.
