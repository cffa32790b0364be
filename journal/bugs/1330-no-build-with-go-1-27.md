# 1330. No build with Go 1.27

**How it showed.** `make build` failed at its first step with the current Go.

**Cause.** With Go 1.27, `github.com/go-json-experiment/json` becomes a set of aliases for `encoding/json/v2`. The version that we had pinned named two things which that package lacks.

**Fix.** Version 1.27.2 of the library, which builds with both.

**Test.** `make newest-go`, in CI, builds and vets the tree with Go 1.27.
