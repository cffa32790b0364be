# Keys are text

2027-01-10.

## The problem

A service that was built on Homeport as a new user would had 12 of its 14 kinds of key refused, such as e-mail addresses and `USER#17`.

A key is now up to 256 bytes of UTF-8 with no control character. The store needed no change: it joins a key to its tenant with `0x00` and ends a range with `0xFF`, and such text has neither. Keys are not normalised, since the rules for that change with each version of Unicode, and replicas must agree for ever.

## Where a key had been taken for plain

| Place | What would have happened | Now |
|---|---|---|
| A backup's lines | A quote in a key gives a file that cannot be restored | Keys are escaped |
| The bounds that split a snapshot | They are separators of the store's index, which may end inside a character. The request for that part would be refused | They are cut back to whole characters |
| A list's cursor | It was the next key. A program that pastes it into a URL, as it safely could, would skip or repeat records at `#`, `&` or `+` | A plain key is still its own cursor. Any other is spelled in base64 after `~` |
| A body's JSON | `encoding/json` turns bad UTF-8 and half a surrogate pair into U+FFFD, so two keys would name one record | Refused |
| The key `/` | `ServeMux` decodes a segment before it asks whether that is a trailing slash, so `%2F` matched no route | The key takes the rest of the path. An unencoded `/` is refused, with the cause |
| The body of a read of many keys | Its limit allowed two bytes for each of a key's, and an escape takes up to six | Seven |
| The terminal and the console | U+202E turns the rest of a line around, and spaces do not show | Such keys are quoted, or isolated |

Only a write needs feature level 4. Before it, no record has such a key, so a read of one is rightly `not_found`.

## One table of requests

Before this and the next features, each request's role, route, tenant and effects were gathered from ten type switches into `proto/homeportv1/traits.go`. A new request used to pass for one that does not write. The table is itself a type switch, which the compiler makes a jump: a look-up takes 4.9 ns (`BenchmarkTraits`, one run on a busy machine). A map by type was not tried, since it must hash. A test walks the schema and demands a role and a route of every kind.
