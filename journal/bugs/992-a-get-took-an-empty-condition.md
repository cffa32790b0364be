# 992. A GET took an empty condition

**How it showed.** A record's GET ignored an empty `If-None-Match`, and answered an empty `If-Match` with 412. A tenant's JSON also showed a `first_epoch` of 0 and an empty `token`, neither of which was true.

**Cause.** A list of ETags could have no items. The two fields were rendered even where nothing had filled them.

**Fix.** An empty list is `invalid`. The epoch is hidden, and the token is left out if there is none.

**Cost.** None.

**Test.** `TestConditionalHeadersAreReadAsListsOfETags`, `TestATenantShowsNoFieldThatNothingFilled`.

**Found by** an independent test of the clients, made by a model.
