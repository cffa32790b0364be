#!/usr/bin/env python3
"""A buyer fills an order, a line at a time, and loses nothing when a region dies.

Run `make demo`, then this, and type an item on each line. Meanwhile, in another terminal:

    bin/homeport local cut          # now add some items: West does not get them
    bin/homeport local kill east    # and add another

Three headers do the work:

    Idempotency-Key   a write can be sent again, anywhere, until it is answered
    If-Match          a write never overwrites a change that the buyer has not seen
    Homeport-After    a read shows the buyer's own writes, or says that a failover cut them off
"""

import argparse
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
        self.code, self.token = problem["code"], headers.get("Homeport-Token")


class Homeport:
    """Sends each request until some node of some region answers it."""

    def __init__(self, cluster_file):
        with open(cluster_file) as file:
            cluster = json.load(file)
        ca = cluster.get("ca") and os.path.join(os.path.dirname(cluster_file), cluster["ca"])
        self.opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=ca)))
        self.authorization = {"Authorization": "Bearer " + cluster["token"]}
        self.nodes = itertools.cycle(node["http"] for region in ("east", "west") for node in cluster["regions"][region])
        self.node = next(self.nodes)

    def send(self, method, path, body=None, headers=None):
        """Returns the answer's body and headers. The request must be safe to repeat."""
        data = None if body is None else json.dumps(body).encode()
        deadline = time.monotonic() + PATIENCE
        while True:
            request = urllib.request.Request(self.node + path, data, {**self.authorization, **(headers or {})}, method=method)
            try:
                with self.opener.open(request, timeout=5) as answer:
                    return json.load(answer), answer.headers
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


class Order:
    """One buyer's view of an order, which others may be changing too."""

    def __init__(self, homeport, tenant, key):
        self.homeport = homeport
        self.tenant_path = f"/v1/tenants/{tenant}"
        self.path = f"{self.tenant_path}/records/{key}"
        self.creation_key = str(uuid.uuid4())
        self.token = None  # of this buyer's latest write
        self.repeat_tokens = []  # of writes that may have been repeats, and so may be older than that
        self.basket = []   # every line that this buyer has added
        self.unsaved = []  # those that may have yet to be written; one that is saved and gone was removed by somebody else
        self.attempts = {}  # the writes that were sent for each line, latest first

    def create_tenant(self):
        """A failover may cut this off too. The key shows a repeat to be of the same tenant, so that its stranded writes can be retried."""
        self.homeport.send("PUT", self.tenant_path, {"home": "east"}, {"Idempotency-Key": self.creation_key})

    def add(self, item):
        """Returns the order, once every line of the basket has been saved."""
        self.basket.append({"id": str(uuid.uuid4()), "item": item})
        self.unsaved.append(self.basket[-1])
        while True:
            order, condition, headers = self.read()
            # A region that has been taken over still shows the lines that were cut off.
            if "Homeport-Unconfirmed" not in headers and any(line in order["lines"] for line in self.unsaved):
                self.unsaved = [line for line in self.unsaved if line not in order["lines"]]
                self.token = headers["Homeport-Token"]  # so that a later read says if they are cut off after all
            if not self.unsaved:
                return order
            if self.write(order, condition, self.unsaved[0]):
                del self.unsaved[0]

    def read(self):
        """Returns the order, the condition under which it is still so, and the answer's headers."""
        try:
            while True:  # Nothing says which token is the latest, so they must all show the same.
                views = [self.read_after(token) for token in self.repeat_tokens + [self.token]]
                if all(condition == views[-1][1] for _, condition, _ in views):
                    return views[-1]
        except Refused as refusal:
            if refusal.code == "tenant_not_found":
                self.create_tenant()
                return self.read()
            if refusal.code not in ("stranded", "lost"):
                raise
            self.token, self.repeat_tokens = refusal.token, []  # of what has survived
        print("A failover cut off your last changes; making them again.")
        self.unsaved = list(self.basket)
        return self.read()

    def read_after(self, token):
        try:
            order, headers = self.homeport.send("GET", self.path, headers={"Homeport-After": token} if token else {})
            return order, {"If-Match": headers["ETag"]}, headers
        except Refused as refusal:
            if refusal.code != "not_found":
                raise
            return {"lines": []}, {"If-None-Match": "*"}, {}

    def write(self, order, condition, line):
        """Returns whether the line has been saved, now or before."""
        # The line's id is the key. If this repeats a stranded write, the ledger sees that, and closes it.
        attempts = self.attempts.setdefault(line["id"], [])
        attempts.insert(0, ({"lines": order["lines"] + [line]}, {"Idempotency-Key": line["id"], **condition}))
        for body, headers in attempts:
            try:
                saved, _ = self.homeport.send("PUT", self.path, body, headers)
            except Refused as refusal:
                if refusal.code == "idempotency_mismatch":  # an earlier attempt is in force, and only its repeat gets its token
                    continue
                if refusal.code in ("precondition_failed", "tenant_not_found"):  # add() looks again
                    return False
                raise
            if len(attempts) > 1 and self.token:  # nothing tells a repeat from a new write
                self.repeat_tokens.append(saved["token"])
            else:
                self.token = saved["token"]
            print(f"Saved {line['item']} in {'east' if saved['epoch'] % 2 else 'west'}, epoch {saved['epoch']}.")
            return True
        return False


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--cluster", default=os.environ.get("HOMEPORT_CLUSTER", ".homeport/cluster.json"))
    parser.add_argument("--tenant", default="harbour-cafe")
    parser.add_argument("--order", default=f"order-{int(time.time())}")
    args = parser.parse_args()
    sys.stdout.reconfigure(line_buffering=True)

    order = Order(Homeport(args.cluster), args.tenant, args.order)
    order.create_tenant()
    print(f"Type the items of {args.order}, one a line. Ctrl-D ends.")
    for item in filter(None, map(str.strip, sys.stdin)):
        print("The order has:", ", ".join(line["item"] for line in order.add(item)["lines"]))


if __name__ == "__main__":
    main()
