"""Takes the code of the tutorial, the guide to orders and the example shop through a takeover and a replay.

Its argument is a JSON file with the two pages' blocks of code, and the example's folder.
"""

import importlib
import json
import sys
from pathlib import Path
from typing import Any

import homeport
from homeport.testing import LocalCluster

printed = json.loads(Path(sys.argv[1]).read_text())
[block] = [block for block in printed["tutorial"] if block.startswith("def order(")]
tutorial: dict[str, Any] = dict(vars(homeport))
exec(block.split("\n\n\n")[0], tutorial)
order = tutorial["order"]
place, amend, cancel = (json.loads(block)["ops"] for block in printed["guide"])
sys.path.insert(0, printed["example"])
example = importlib.import_module("order")


def expect(what: str, got: object, want: object) -> None:
    if got != want:
        sys.exit(f"{what}: {got!r}, and not {want!r}")


with LocalCluster() as cluster:
    db = cluster.client()

    def records(tenant: str) -> dict[str, Any]:
        return {record.key: record.value for record in db.session().records(tenant, latest=True)}

    for tenant, oysters in {"cafe": 2, "guide": 10, "example": 10}.items():
        db.create_tenant(tenant, home="east")
        db.put(tenant, "stock:oysters", {"n": oysters}, durability="both")
    for tenant in "guide", "example":
        db.commit(tenant, place, durability="both")

    # East takes a delivery, an order that needs it, and two cancellations. All are stranded.
    cluster.cut()
    db.add("cafe", "stock:oysters", "/n", 10)
    expect("Ben's first click", order(db.session(), "ben-1", 5), "Ordered, which leaves 7.")
    expect("a refusal in the cut", order(db.session(), "dan-1", 50), "We cannot tell yet. Send the same basket again.")
    db.commit("guide", cancel)
    example.Shop(example.Homeport(cluster.file, "east"), "example").cancel("7f3a")
    cluster.kill("east")

    expect("Ben's second click", order(db.session(), "ben-1", 5), "Too few oysters.")
    for tenant in "guide", "example":
        db.commit(tenant, amend)

    cluster.heal()
    cluster.start("east")
    refused = 0
    for item in list(db.stranded(state="open", complete=True, timeout=90)):
        try:
            db.replay(item["id"], force=True)
        except homeport.PreconditionFailedError:
            refused += 1
    expect("the replays that were refused", refused, 3)
    cafe = records("cafe")
    cafe.pop("refused:dan-1", None)  # Dan was told that it is in doubt.
    expect("the cafe", cafe, {"refused:ben-1": {}, "stock:oysters": {"n": 12}})
    amended = {"order:7f3a": {"status": "open", "lines": {"oysters": 5}, "no": 1}, "stock:oysters": {"n": 5}}
    for tenant in "guide", "example":
        expect(f"the records of {tenant}", records(tenant), amended)
