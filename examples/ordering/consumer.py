#!/usr/bin/env python3
"""A warehouse follows the shop's orders through the change feed, and keeps a copy of them in SQLite.

Run it beside order.py. It prints an order only once no failover can undo it, so it is silent during a cut, and a
stranded order appears when it is replayed. Stop it and start it again at any time: a page and its cursor are saved in
one transaction, so the copy misses nothing and applies nothing twice. The cursor is good in both regions.
"""

import argparse
import json
import os
import re
import sqlite3
import urllib.parse

from order import Homeport, Refused

SCHEMA = """
    CREATE TABLE IF NOT EXISTS records (tenant TEXT, key TEXT, value TEXT, PRIMARY KEY (tenant, key));
    CREATE TABLE IF NOT EXISTS cursors (feed TEXT PRIMARY KEY, cursor TEXT);
"""
TOKENS = re.compile(r'("value"\s*:)|"[^"\\]*(?:\\.[^"\\]*)*"|[][{},]')


def decode_page(text):
    """Gives each document as its text. To decode one would round its numbers, and fail if it is deep."""
    pieces, copied, depth = [], 0, None  # There is a depth only within a document.
    for token in TOKENS.finditer(text):
        if depth is None:
            if token[1]:
                pieces.append(text[copied:token.end()])
                copied, depth = token.end(), 0
        elif depth == 0 and token[0] in (",", "}"):
            pieces.append(json.dumps(text[copied:token.start()]))
            copied, depth = token.start(), None
        elif token[0] in ("[", "{"):
            depth += 1
        elif token[0] in ("]", "}"):
            depth -= 1
    return json.loads("".join(pieces) + text[copied:])


def one_line(document):
    """Returns the same value in printable ASCII."""
    return re.sub(r"[^ -~]", lambda odd: " " if odd[0] in "\t\r\n" else json.dumps(odd[0])[1:-1], document)


def apply(db, item):
    tenant = item["tenant"]
    if item["kind"] in ("reset", "deleted"):
        db.execute("DELETE FROM records WHERE tenant = ?", [tenant])
    for op in item.get("ops", []):
        if "put" in op:
            db.execute("REPLACE INTO records VALUES (?, ?, ?)", [tenant, op["put"], op["value"]])
        else:
            db.execute("DELETE FROM records WHERE tenant = ? AND key = ?", [tenant, op["delete"]])


def drop_lost_tenants(homeport, db):
    """After a loss of disks, no item can name a tenant of which nothing is left."""
    for [tenant] in db.execute("SELECT DISTINCT tenant FROM records").fetchall():
        try:
            homeport.send("GET", f"/v1/tenants/{tenant}")
        except Refused as refusal:
            if refusal.code != "tenant_not_found" or refusal.unconfirmed:
                raise
            apply(db, {"kind": "deleted", "tenant": tenant})


def announce(item):
    if item["kind"] in ("reset", "deleted"):
        print(item["tenant"], item["kind"], flush=True)
    for op in item.get("ops", []):
        if op.get("put", "").startswith("order:"):
            print(item["tenant"], op["put"], one_line(op["value"]), flush=True)


def follow(homeport, db, tenant, once):
    [cursor] = db.execute("SELECT cursor FROM cursors WHERE feed = ?", [tenant]).fetchone() or [""]
    while True:
        query = {"cursor": cursor, "wait": "250ms" if once else "3s", "limit": 1000}
        if tenant:
            query["tenant"] = tenant
        page = homeport.send("GET", "/v1/changes?" + urllib.parse.urlencode(query), decode=decode_page)
        cursor = page["next"]
        with db:
            for item in page["items"]:
                apply(db, item)
            if page["undone"]:
                drop_lost_tenants(homeport, db)
            db.execute("REPLACE INTO cursors VALUES (?, ?)", [tenant, cursor])
        for item in page["items"]:
            announce(item)
        if once and page["caught_up"]:
            return


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--cluster", default=os.environ.get("HOMEPORT_CLUSTER", ".homeport/cluster.json"))
    parser.add_argument("--region", choices=["east", "west"], default="east", help="the one to ask first")
    parser.add_argument("--tenant", default="harbour-cafe", help="or '' for all")
    parser.add_argument("--database", default="warehouse.db")
    parser.add_argument("--once", action="store_true", help="catch up, print the whole copy as one line, and stop")
    args = parser.parse_args()

    db = sqlite3.connect(args.database)
    db.executescript(SCHEMA)
    follow(Homeport(args.cluster, args.region), db, args.tenant, args.once)
    rows = db.execute("SELECT tenant, key, value FROM records")
    members = (json.dumps(f"{tenant}/{key}") + ": " + one_line(value) for tenant, key, value in rows)
    print("{" + ", ".join(members) + "}")


if __name__ == "__main__":
    main()
