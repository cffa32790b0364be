# 1050. A region that had replaced founders never formed at new addresses

**How it showed.** Two of East's founders were replaced with `node add` and `node drain`. All its nodes then started on
their own disks at new addresses, with `founders` updated. East never served, and `recover` had no word to give.

**Cause.** A node that is no founder was sought only at the address in the saved cluster map, even by itself. Only the
directory's leader changes that map, and two added seats could not find each other to elect one.

**Fix.** Until a controller speaks, a node goes by its own address and by those that members greet it from. Hints pass on
where the directory's seats were heard, so one living founder is enough (`directory/addresses.go`).

**Cost.** One more field in a hint, which is empty unless a seat has moved.

**Test.** `TestARegionThatHasReplacedFoundersFormsAtNewAddresses`.

**Found by** an independent test on real processes, made by a model.
