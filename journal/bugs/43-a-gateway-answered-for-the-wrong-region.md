# 43. A gateway answered for the wrong region

**How it showed,** in three ways.

1. With East dead, the status at East's gateway was West's `serving`, and `?far=true` could give East's own.
2. A credential was made in East during a cut. A gateway that reached both regions took one of its writes to West, was told that the token was unknown, and answered 401 to its other requests too.
3. A read with a token was refused as `not_caught_up` a few seconds before a takeover would have settled it.

**The causes, and the fixes.**

1. Both questions were free to go to either region. A gateway's status now stays in its own, and no request with `far` changes region, in any Go client.
2. Either region's refusal of a token was final. The other region's is now final only if no local node answers. Otherwise the call goes back to the local region, and stays there (`mayAppeal` in `client/retry.go`).
3. The gateway gave such a read up whenever the other region was unfit. It now holds it as it holds a write, unless the node says `link_cut`, which `not_caught_up` now carries.

**The tests** are in `test/gateway/regions_test.go`, with `TestAQuestionForTheOtherRegionIsNotSentThereToBeAskedBack` in `client`.

**What it cost.** A dead region's gateway answers a status with `unavailable`, after 10 s. While the other region is dead, a read whose token never arrives is refused after 10 s and not after its `wait`.

**Found by** an independent review of `cd3f5b49`.
