#!/usr/bin/env python3
"""turns.py BINARY CLUSTER_JSON OUT_DIR key=value... -- SETTING...   Each SETTING is like r=1,w=0.5, and gets one slot."""
import json, os, subprocess, sys, time
binary, cluster, out = sys.argv[1:4]
cut = sys.argv.index("--")
o = dict(parts=1, tenants=40000, records=25, scale=1, slot=5, start=0, warm=1, lead=3, threads=0, load=1, watch=0, seed=1, http=0, zipf=0.99)
o.update({k: float(v) if "." in v else int(v) for k, v in (a.split("=") for a in sys.argv[4:cut])})
names = sys.argv[cut + 1:]
names = names[:1] * o["warm"] + names
settings = [{k: float(v) for k, v in (p.split("=") for p in n.split(",") if "=" in p)} for n in names]
phases = []
for i, s in enumerate(settings):
    scale = o["scale"] * s.get("x", 1)
    rates = {"writes_per_s": 25000 * scale, "reads_per_s": 300000 * scale, "tenant_zipf": o["zipf"]}
    phases += [{"name": f"settle{i}", "seconds": 1, **rates}, {"name": f"p{i}", "seconds": o["slot"] - 1, **rates}]
os.makedirs(out, exist_ok=True)
json.dump({"name": "turns", "seed": o["seed"], "tenants": o["tenants"], "records_per_tenant": o["records"], "phases": phases}, open(out + "/w.json", "w"))
bench = [binary, "bench", "--cluster", cluster, "--workload", out + "/w.json", "--external-faults"]
bench += ["--via", "http"] * o["http"]
if o["load"]:
    subprocess.run(bench + ["--load-only"], check=True, stderr=subprocess.DEVNULL)
start = o["start"] or int(time.time()) + o["lead"]
if os.environ.get("HP_LAB"):
    json.dump({"start": start, "slot": o["slot"], "settings": settings}, open(os.environ["HP_LAB"], "w"))
if o["watch"]:  # on a server's machine: for each slot, its idle cores in percent, and hundreds of packets a second
    def read():
        net = [line.split() for line in open("/proc/net/dev") if os.environ["LAB_NET"] + ":" in line][0]
        return sum(map(int, open("/proc/stat").readline().split()[4:6])), (int(net[2]) + int(net[10])) / 100
    seen = []
    for i in range(len(names)):
        time.sleep(max(0, start + i * o["slot"] + 1 - time.time()))
        before = read()
        time.sleep(max(0, start + (i + 1) * o["slot"] - time.time()))
        seen.append([(b - a) / (o["slot"] - 1) for a, b in zip(before, read())])
    print(" ".join(f"{idle:.0f}/{packets:.0f}" for idle, packets in seen[o["warm"]:]))
    sys.exit()
env = dict(os.environ, **({"GOMAXPROCS": str(o["threads"])} if o["threads"] else {}))
runs = [subprocess.Popen(bench + ["--part", f"{i}/{o['parts']}", "--start-at", str(start), "--raw", f"{out}/part{i}.json.gz"],
                         stdout=subprocess.DEVNULL, stderr=open(f"{out}/log{i}", "w"), env=env) for i in range(o["parts"])]
failed = [i for i, run in enumerate(runs) if run.wait()]
if failed:
    print("FAILED", failed[:5], open(f"{out}/log{failed[0]}").read()[-300:])
subprocess.run([binary, "bench", "merge", *(f"{out}/part{i}.json.gz" for i in range(o["parts"])), "--json", out + "/report.json"], stdout=subprocess.DEVNULL)
for name, p in list(zip(names, json.load(open(out + "/report.json"))["phases"][1::2]))[o["warm"]:]:
    w, r = p["write_ms"], p["read_ms"]
    print(f"{name} W {w['p50']:.1f} {w['p99']:.1f} R {r['p50']:.2f} {r['p99']:.1f} C {p['server_cores_busy']:.2f} G {p['generator_cores_busy']:.1f} L {p['generator_late_ms']['p99']:.1f}"
          + (f" GW {p['gateway_cores_busy']:.2f}" if o["http"] else "")
          + (f" MISS {100 * p['failed_share']:.2f}" if p["failed_share"] else ""))
