# 1980. New commands could not list an old release's credentials

2027-01-10

`credential list`, `create` and `rotate` failed as `invalid` at a node of 0.3.0, and so in the middle of an upgrade. The Go client had begun to ask for a page or a name, and that release refuses fields that it does not know.
No release had the fault. A second reader, which was a model, found it by looking for changes to the wire that no feature level guards.

The client now asks for the whole list if it is refused so, and cuts that down itself. The test of the rolling upgrade runs both commands against the old release.
