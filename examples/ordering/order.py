#!/usr/bin/env python3
"""A shop takes orders on both coasts. No order is lost or placed twice, and the stock adds up when a region dies.

Run `make demo`, then this, and type:

    stock oysters 100               a delivery
    order oysters=3 lemons=2        all the lines or none
    cancel ID                       puts an open order's goods back
    show

Meanwhile, in another terminal:

    bin/homeport local cut          # now order: West does not hear of it
    bin/homeport local kill east    # order again: West takes over, without those orders
    bin/homeport local heal
    bin/homeport local start east   # they reach the ledger
    bin/homeport stranded replay --all

An order is one commit, which says what to take from the stock and not what the stock becomes. So buyers never race,
and the replay of a stranded order takes its goods from the stock as it is by then. If they have been sold meanwhile,
the order stays in the ledger, for the merchant to decide on.
"""

import argparse
import collections
import http.client
import itertools
import json
import os
import ssl
import sys
import time
import urllib.error
import urllib.request
import uuid

PATIENCE = 60  # seconds; a failover takes about six


class Refused(Exception):
    """An answer that sending the request again would not change."""

    def __init__(self, problem, headers):
        super().__init__(f"{problem['code']}: {problem['detail']}")
        self.code = problem["code"]
        self.failed = problem.get("failed", [])
        self.token = headers.get("Homeport-Token")


class Homeport:
    """Sends each request until some node of some region answers it."""

    def __init__(self, cluster_file, nearest):
        with open(cluster_file) as file:
            cluster = json.load(file)
        ca = cluster.get("ca") and os.path.join(os.path.dirname(cluster_file), cluster["ca"])
        self.opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=ca)))
        self.authorization = {"Authorization": "Bearer " + cluster["token"]}
        regions = sorted(cluster["regions"], key=lambda region: region != nearest)
        self.nodes = itertools.cycle(node["http"] for region in regions for node in cluster["regions"][region])
        self.node = next(self.nodes)

    def send(self, method, path, body=None, headers=None):
        """Returns the answer's body. The request must be safe to repeat."""
        headers = {**self.authorization, **(headers or {})}
        data = None if body is None else json.dumps(body).encode()
        deadline = time.monotonic() + PATIENCE
        while True:
            request = urllib.request.Request(self.node + path, data, headers, method=method)
            try:
                with self.opener.open(request, timeout=5) as answer:
                    return json.load(answer)
            except urllib.error.HTTPError as answer:
                if answer.code not in (429, 503):
                    raise Refused(json.load(answer), answer.headers) from None
                trouble, pause = answer, float(answer.headers.get("Retry-After", 0.2))
            except (OSError, http.client.HTTPException) as error:
                trouble, pause = error, 0.2  # no answer: a write may have been made, or not
            if time.monotonic() > deadline:
                raise trouble
            self.node = next(self.nodes)
            time.sleep(pause)


def change_stock(item, by):
    return {"add": f"stock:{item}", "path": "/n", "by": by, "min": 0}


class Shop:
    """One merchant's records: `stock:ITEM` is {"n": 97}, and `order:ID` is {"status": "open", "lines": {ITEM: 3}}."""

    def __init__(self, homeport, tenant):
        self.homeport = homeport
        self.path = f"/v1/tenants/{tenant}"
        self.token = None  # of the latest write, so that a read shows it

    def open(self):
        self.homeport.send("PUT", self.path, {"home": "east"}, {"Idempotency-Key": "opening"})

    def commit(self, ops, headers=None):
        """Returns the results. The key has the commit made once, however often it is sent or replayed."""
        headers = {"Idempotency-Key": str(uuid.uuid4()), **(headers or {})}
        saved = self.homeport.send("POST", self.path + "/commits", {"ops": ops}, headers)
        self.token = saved["token"]
        return saved["results"]

    def read(self, path):
        try:
            after = {"Homeport-After": self.token} if self.token else {}
            return self.homeport.send("GET", self.path + path, headers=after)
        except Refused as refusal:
            if refusal.code != "stranded":
                raise
            self.token = refusal.token  # of what has survived
        print("A failover has cut off your last changes. They come back when the ledger is replayed.", file=sys.stderr)
        return self.read(path)

    def stock(self, item, count):
        try:
            [result] = self.commit([change_stock(item, int(count))])
            return f"There are {result['value']} {item}."
        except Refused as refusal:
            if not refusal.failed or refusal.failed[0]["etag"] is not None:
                raise
        self.introduce(item)
        return self.stock(item, count)

    def introduce(self, item):
        """Waits for both regions. If a failover cut this off, the orders could not be replayed past a second put."""
        try:
            new = {"put": f"stock:{item}", "value": {"n": 0}, "if_none_match": "*"}
            self.commit([new], {"Homeport-Durability": "both"})
        except Refused as refusal:
            if not refusal.failed:  # Otherwise somebody else was first.
                raise

    def order(self, first, *others):
        lines = collections.Counter()
        for line in first, *others:
            item, count = line.split("=")
            if int(count) < 1:
                raise ValueError("a line must be for at least one")
            lines[item] += int(count)
        name = uuid.uuid4().hex[:16]
        ops = [change_stock(item, -count) for item, count in lines.items()]
        ops.append({"put": f"order:{name}", "value": {"status": "open", "lines": lines}, "if_none_match": "*"})
        try:
            results = self.commit(ops)
        except Refused as refusal:
            if not refusal.failed:
                raise
            return "Too few " + ", ".join(op["key"].removeprefix("stock:") for op in refusal.failed) + "."
        left = ", ".join(f"{result['value']} {item}" for item, result in zip(lines, results))
        return f"Placed {name}, which leaves {left}."

    def cancel(self, name):
        """An order's lines never change, so only its status needs a guard."""
        lines = self.read(f"/records/order:{urllib.parse.quote(name, safe='')}")["lines"]
        close = {"merge": f"order:{name}", "value": {"status": "cancelled"}, "if": {"/status": "open"}}
        self.commit([close] + [change_stock(item, count) for item, count in lines.items()])
        return f"Cancelled {name}."

    def show(self):
        records, cursor = [], ""
        while cursor is not None:
            page = self.read("/records?" + urllib.parse.urlencode({"cursor": cursor}))
            records += page["items"]
            cursor = page["next"]
        return "\n".join(f"{record['key']} {json.dumps(record['value'])}" for record in records)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--cluster", default=os.environ.get("HOMEPORT_CLUSTER", ".homeport/cluster.json"))
    parser.add_argument("--region", choices=["east", "west"], default="east", help="the one to ask first")
    parser.add_argument("--tenant", default="harbour-cafe")
    args = parser.parse_args()

    shop = Shop(Homeport(args.cluster, args.region), args.tenant)
    shop.open()
    commands = {"stock": shop.stock, "order": shop.order, "cancel": shop.cancel, "show": shop.show}
    for command, *words in filter(None, map(str.split, sys.stdin)):
        try:
            answer = commands[command](*words)
        except Refused as refusal:
            answer = refusal
        except (KeyError, TypeError, ValueError):
            answer = "Type: stock ITEM COUNT, order ITEM=COUNT ..., cancel ID, or show."
        print(answer, flush=True)


if __name__ == "__main__":
    main()
