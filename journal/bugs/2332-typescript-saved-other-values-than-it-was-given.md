# 2332. TypeScript saved other values than it was given

**How it showed.** Once a library had given `BigInt` a `toJSON`, a large integer was saved as a string. An invalid `Date` became null, so a merge deleted the member, and a query lost its bound.

**Cause.** The encoder listed what to refuse, and left the rest to `JSON.stringify`, which calls `toJSON` first and drops or nulls whatever it does not know.

**Fix.** It lists what is allowed. `JSON.stringify` gets only plain data. All else goes through `spell` in `json.ts`, which checks what each `toJSON` returns. So it also refuses a function, an `undefined` or a hole in an array,
a `RegExp`, an `Error`, a `Promise` and a typed array, and keeps `-0`. Python had a bug of the kind: it turned the key `1` into `"1"`, and so lost one of `{1: ..., "1": ...}`. It refuses such a key.

**Cost.** A document with a `Date` or an instance of a class takes the slower writer. Programs that relied on those silent changes get an `InvalidError`.

**Test.** "a value is saved as it was given, or refused" in `sdk/typescript/test/calls.test.ts`, and Python's `test_what_is_not_json_is_refused`.

**Found by** a model, testing on real processes.
