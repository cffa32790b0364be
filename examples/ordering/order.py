#!/usr/bin/env python3
"""A shop takes orders on both coasts. When a region dies, no order is lost or placed twice, no two share a number,
and the stock adds up.

Run `make demo`, then this, and type:

    stock oysters 100               a delivery
    order oysters=3 lemons=2        all the lines or none
    cart ann oysters=3              keeps lines for half an hour, and takes no goods
    checkout ann                    orders them
    cancel ID                       puts an open order's goods back
    show                            all the records, as of one moment

Meanwhile, in another terminal:

    bin/homeport local cut          # now order: West does not hear of it
    bin/homeport local kill east    # order again: West takes over, without those orders
    bin/homeport local heal
    bin/homeport local start east   # they reach the ledger
    bin/homeport stranded replay --all

An order is one commit, which says what to take from the stock and not what the stock becomes. So buyers never race,
and the replay of a stranded order keeps its number, and takes its goods from the stock as it is by then. If they have
been sold meanwhile, the order stays in the ledger with the conflict `guard`, for the merchant to decide on. So does the
cancellation of an order that the other coast has cancelled too. Even --force makes neither, so no goods are sold or put
back twice. docs/guides/orders.md explains these choices.
"""

import argparse
import collections
import contextlib
import functools
import http.client
import json
import os
import ssl
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
import uuid

PATIENCE = 60  # seconds; a failover takes about six
CART_LASTS = 30 * 60  # seconds
PASSING = 429, 503  # statuses that a retry may end
CUT_OFF = {
    "stranded": "A failover has cut off your last changes. They come back when the ledger is replayed.",
    "lost": "Your last changes may have been lost with their disks. Look for them, and make them again.",
}


class Refused(Exception):
    """An answer that sending the request again would not change."""

    def __init__(self, problem, headers):
        super().__init__(f"{problem['code']}: {problem['detail']}")
        self.code = problem["code"]
        self.failed = problem.get("failed", [])
        self.token = headers.get("Homeport-Token")
        self.unconfirmed = "Homeport-Unconfirmed" in headers


class Undecided(Exception):
    """A write that has not succeeded, but of which some attempt may have been made.

    A later refusal does not settle it. A failover may have stranded that attempt, and the ledger would then replay it.
    """


Answer = collections.namedtuple("Answer", "status headers text")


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
        self.nodes = collections.deque(node["http"] for region in regions for node in cluster["regions"][region])

    def send(self, method, path, body=None, headers=None, decode=json.loads):
        """Returns the answer's body. The request must be safe to repeat."""
        data = None if body is None else json.dumps(body).encode()
        attempt = functools.partial(self.attempt, method, path, data, {**self.authorization, **(headers or {})})
        deadline, may_be_made = time.monotonic() + PATIENCE, False
        while (answer := attempt()).status in PASSING:
            may_be_made = may_be_made or method != "GET" and json.loads(answer.text).get("outcome") != "not_applied"
            if time.monotonic() > deadline:
                break
            self.nodes.rotate(-1)
            time.sleep(float(answer.headers.get("Retry-After", 0.2)))
        if method == "GET" and "Homeport-Unconfirmed" in answer.headers:
            answer = self.second_opinion(attempt) or answer
        if answer.status < 300:
            return decode(answer.text)
        refusal = Refused(json.loads(answer.text), answer.headers)
        raise Undecided(refusal) if may_be_made else refusal

    def attempt(self, method, path, data, headers):
        """Asks one node. Its silence counts as the answer `unavailable`."""
        request = urllib.request.Request(self.nodes[0] + path, data, headers, method=method)
        try:
            try:
                response = self.opener.open(request, timeout=5)
            except urllib.error.HTTPError as refusal:
                response = refusal
            with response:
                return Answer(response.status, response.headers, response.read().decode())
        except (OSError, http.client.HTTPException) as error:
            unsent = isinstance(getattr(error, "reason", None), ConnectionRefusedError)
            problem = {"code": "unavailable", "detail": str(error), "outcome": "not_applied" if unsent else "unknown"}
            return Answer(503, {}, json.dumps(problem))

    def second_opinion(self, attempt):
        """A region that may have been taken over has answered. Moves on to a node that is sure, if there is one."""
        for _ in range(len(self.nodes) - 1):
            self.nodes.rotate(-1)
            answer = attempt()
            if answer.status not in PASSING and "Homeport-Unconfirmed" not in answer.headers:
                return answer
        print("This answer is unconfirmed, and may be of any age.", file=sys.stderr)
        return None


def change_stock(item, by):
    return {"add": f"stock:{item}", "path": "/n", "by": by, "min": 0}


def count_lines(typed):
    lines = collections.Counter()
    for line in typed:
        item, count = line.split("=")
        if int(count) < 1:
            raise ValueError("a line must be for at least one")
        lines[item] += int(count)
    return lines


class Shop:
    """One merchant's records. An item's name is any text.

    stock:ITEM    {"n": 97}
    order:ID      {"status": "open", "lines": {ITEM: 3}, "no": 1042}
    cart:BUYER    {"lines": {ITEM: 3}, "until": 1800000000}, which Homeport deletes after that time
    """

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
        return saved.get("results")

    def stock(self, item, count):
        try:
            [result] = self.commit([change_stock(item, int(count))])
            return f"There are {result['value']} {item}."
        except Refused as refusal:
            if not refusal.failed or refusal.failed[0]["reason"] != "missing":
                raise
        self.introduce(item)
        return self.stock(item, count)

    def introduce(self, item):
        """Is a safe write. If a failover cut this off, the orders could not be replayed past a second put."""
        try:
            new = {"put": f"stock:{item}", "value": {"n": 0}, "if_none_match": "*"}
            self.commit([new], {"Homeport-Durability": "safe"})
        except Refused as refusal:
            if not refusal.failed:  # Otherwise somebody else was first.
                raise
        except Undecided:
            pass  # It adds no goods, and the delivery is about to show whether the record is there.

    def latest(self, key):
        """Another till may have just written the record."""
        return self.homeport.send("GET", f"{self.path}/records/{urllib.parse.quote(key, safe='')}?latest=true")

    def cart(self, buyer, first, *others):
        """Defines the index only if it is missing, since a cut refuses that."""
        cart = {"lines": count_lines([first, *others]), "until": int(time.time()) + CART_LASTS}
        if not any(index["name"] == "carts" for index in self.homeport.send("GET", self.path + "/indexes")["items"]):
            expiry = {"prefix": "cart:", "fields": ["/until"], "expire": True}
            self.homeport.send("PUT", self.path + "/indexes/carts", expiry)
        self.commit([{"put": f"cart:{buyer}", "value": cart}])
        return f"The cart of {buyer} is kept for {CART_LASTS // 60} minutes."

    def checkout(self, buyer):
        """Deletes the cart apart from the order. If they were stranded together, its expiry would hold up the replay."""
        answer = self.place(self.latest(f"cart:{buyer}")["lines"])
        if answer.startswith("Placed"):
            with contextlib.suppress(Refused, Undecided):  # It will expire anyway.
                self.commit([{"delete": f"cart:{buyer}"}])
        return answer

    def order(self, first, *others):
        return self.place(count_lines([first, *others]))

    def place(self, lines):
        name = uuid.uuid4().hex[:16]
        ops = [change_stock(item, -count) for item, count in lines.items()]
        ops.append({"put": f"order:{name}", "value": {"status": "open", "lines": lines}, "if_none_match": "*"})
        ops.append({"next": "order-no", "into": f"order:{name}", "path": "/no"})
        try:
            results = self.commit(ops)
        except Refused as refusal:
            if not refusal.failed:
                raise
            return "Too few " + ", ".join(op["key"].removeprefix("stock:") for op in refusal.failed) + "."
        left = ", ".join(f"{result['value']} {item}" for item, result in zip(lines, results))
        return f"Placed {name} as number {results[-1]['value']}, which leaves {left}."

    def cancel(self, name):
        """Guards all that it has read. Otherwise a replay could put back lines that have been amended since."""
        lines = self.latest(f"order:{name}")["lines"]
        as_read = {"/status": "open", "/lines": lines}
        close = {"merge": f"order:{name}", "value": {"status": "cancelled"}, "if": as_read}
        self.commit([close] + [change_stock(item, count) for item, count in lines.items()])
        return f"Cancelled {name}."

    def show(self):
        while True:
            try:
                return "\n".join(f"{record['key']} {json.dumps(record['value'])}" for record in self.snapshot())
            except Refused as refusal:
                if refusal.code in CUT_OFF:
                    self.token = refusal.token  # of what has survived
                    print(CUT_OFF[refusal.code], file=sys.stderr)
                elif refusal.code != "trimmed":  # That says that the snapshot has gone with its node.
                    raise

    def snapshot(self):
        """Yields the records as of one write, so that the stock and the orders add up while others buy."""
        cursor, after = "", {"Homeport-After": self.token} if self.token else {}
        while cursor is not None:
            query = urllib.parse.urlencode({"snapshot": "true", "cursor": cursor})
            page = self.homeport.send("GET", f"{self.path}/records?{query}", headers=after)
            yield from page["items"]
            cursor = page["next"]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--cluster", default=os.environ.get("HOMEPORT_CLUSTER", ".homeport/cluster.json"))
    parser.add_argument("--region", choices=["east", "west"], default="east", help="the one to ask first")
    parser.add_argument("--tenant", default="harbour-cafe")
    args = parser.parse_args()

    shop = Shop(Homeport(args.cluster, args.region), args.tenant)
    shop.open()
    commands = {"stock": shop.stock, "order": shop.order, "cancel": shop.cancel, "show": shop.show,
                "cart": shop.cart, "checkout": shop.checkout}
    for command, *words in filter(None, map(str.split, sys.stdin)):
        try:
            answer = commands[command](*words)
        except Refused as refusal:
            answer = refusal
        except Undecided as doubt:
            answer = f"That may have been done, or may yet be. Ask the merchant before you repeat it. ({doubt})"
        except (KeyError, TypeError, ValueError):
            answer = "Type: stock ITEM COUNT, order ITEM=COUNT ..., cart BUYER ITEM=COUNT ..., checkout BUYER, cancel ID, or show."
        print(answer, flush=True)


if __name__ == "__main__":
    main()
