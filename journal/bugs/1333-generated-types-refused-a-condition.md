# 1333. Generated types refused a commit's condition

**Fixed.**

**How it showed.** The manual's own `"if": {"/status": "open"}` did not compile against the types that openapi-typescript made of `/openapi.json`.

**Cause.** The schema of `if` had no `additionalProperties`. JSON Schema then allows any member, but the generator allows none. Nothing in the project used generated types, so nothing noticed.

**Fix.** It says `true`. The same reading found more that was valid but inexact: members that are left out when empty were also nullable, the feed's `next` was nullable, a problem forbade further members, the forms of an operation had no names, and a change's `kind` was any string.

**Test.** The clients in `sdk` take their types from the document, and their tests are type-checked.

**Found by** a tester, which was a model.
