# 203. net/http kept requests that nobody was charged for

**How it showed.** Strangers and one tenant's token took a node of 512 MiB to over 1,000 MiB, in two ways. Each request announced thousands of trailers, or it had thousands of headers and a body that never came.

**Cause.** net/http moves announced trailers out of the headers, which were all that was counted. And the charge ended with the handler, though the server keeps the request while it waits for the caller.

**Fix.** The charge covers the trailers, the host and the method, and lasts until the connection is idle (`requestBytes` and `Answered` in `node/api/connection_http.go`). Both floods now peak at about 250 MiB.

**Two holes in the first fix,** found by another tester. net/http answers an unknown `Expect` by itself, so no handler counted the trailers, and a node reached 769 MiB. Such a request is now charged for each comma in its headers.
And the headers of a next request were not counted if they came with the end of a body.

**Test.** `TestARequestIsChargedForAsLongAsTheServerKeepsIt`, `TestARequestThatNoHandlerSeesIsChargedForItsTrailers` and `TestHeadersThatComeWithTheEndOfABodyAreChargedFor` in `internal/node/api`.

**Cost.** None that was measured.

**Found by** an independent tester of the front door, on real processes.
