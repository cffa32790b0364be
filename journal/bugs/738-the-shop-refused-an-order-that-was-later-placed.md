# 738. The shop refused an order that was later placed

**How it showed.** East made an order and died before it answered. The retry in West found too little stock, and the
buyer was told "Too few". The buyer ordered again, and the ledger's replay then placed the first order too.

**Cause.** `send` forgot that an attempt had an unknown outcome, and took the last refusal for the order's fate. The
shop also kept a token that was `lost`, so that every later read failed.

**Fix.** A write that fails after such an attempt raises `Undecided`, and the buyer is told that it may yet be made. A
`lost` token is replaced as a `stranded` one is.

**Cost.** A buyer may be told of a doubt where the attempt was in fact never made.

**Test.** `TestTheShopPassesEveryDoubtOn`.

**Found by** an independent test of the clients, made by a model.
