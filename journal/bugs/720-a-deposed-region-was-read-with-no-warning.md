# 720. A deposed region was read with no warning

**How it showed.** East was isolated, and West had taken over. Fifteen seconds after a `put`, the commands `get`,
`list` and `changes` showed the old record, and ended well.

**Cause.** A new client takes its own region for fit until it has fetched the routes, and every command is a new
client. The mark `unconfirmed` was on the envelope of the answer, which no method returned.

**Fix.** The answer decides, in one place (`client/unconfirmed.go`). An unconfirmed one is set aside while the other
region is asked. If that does no better, the mark is copied into the body or the error. A list, which has no body,
ends with `ErrUnconfirmed`. Commands print a warning. The Python examples ask the other nodes, and warn likewise.

**Cost.** An unconfirmed read takes a further attempt, or up to about two seconds if the other region has just fallen
silent. A Go program that lists from a region without its lease gets an error after the last item.

**Test.** `TestEveryReadPrefersAConfirmedAnswerOrSaysThatItHasNone`, `TestNothingReadsADeposedRegionSilently` and
`TestTheShopPassesEveryDoubtOn`.

**Found by** independent tests of the clients and of situations from other systems' reports, made by a model.
