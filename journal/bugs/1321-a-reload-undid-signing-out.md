# 1321. A reload undid signing out

**How it showed.** In a tab that another console had opened, an operator signed out and reloaded, and was signed in again.

**Cause.** A page without a token asked `window.opener` for one at every load, and that tab always answered.

**Fix.** The opener answers once, and the new tab disowns it when its token first changes. A page that Back restores reads its token afresh.

**Tests.** `TestSigningInAndGoingOnElsewhere`.

**Found by** an independent test of the console, made by a model.
