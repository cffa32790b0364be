# 724. A range lost its bounds between releases

**How it showed.** `list --end order:2025 --reverse` gave all the tenant's records in rising order, through a gateway
or a node of 0.1.0.

**Cause.** A read's unknown fields were dropped, and nothing told a client which release it had reached.

**Fix.** Any request with an unknown field is now `invalid`. The answer to a ping has the release's feature level. A
server that gives none is not sent `start`, `end`, `reverse` or `deleted`, which are the fields that 0.2.0 added to
the reads of 0.1.0 (`client/hello.go`).

**Cost.** A server of 0.2.0 looks like one of 0.1.0, so a new client or gateway refuses ranges before it too. Upgrade
the nodes first, then the gateways, then programs.

**Test.** `TestAnOldReleaseIsSentNothingThatItMightIgnore`. `TestUnknownFieldsGoNoFurtherThanTheDoor` used to demand
that such a read is served, and now demands its refusal.

**Found by** an independent test of the clients, made by a model.
