#!/usr/bin/env python3
"""lab/http.py BINARY... : plain HTTP at a node and through a gateway, with wrk. See --help."""
import argparse, json, os, random, shutil, subprocess as sp, tempfile, time, re
p = argparse.ArgumentParser()
p.add_argument("binaries", nargs="+")
p.add_argument("--nodes", default="3"); p.add_argument("--servers"); p.add_argument("--gateway"); p.add_argument("--wrk")
p.add_argument("--threads", default="4"); p.add_argument("--port", default="8100"); p.add_argument("--secs", default="2")
p.add_argument("--rows", default="get:node:64,get:gateway:256,put:gateway:256,put:node:64,put:node:1024")
p.add_argument("--profile"); p.add_argument("--plain", action="store_true"); p.add_argument("--header", default="")
a = p.parse_args()
def on(cores): return ["taskset", "-c", cores] if cores else []
def cpu(pid): f = open(f"/proc/{pid}/stat").read().rsplit(")")[1].split(); return (int(f[11]) + int(f[12])) / 100
def doc(): return json.dumps({"id": random.getrandbits(60), "status": "open", "lines": [{"sku": f"s-{random.getrandbits(30)}", "count": random.randrange(50), "note": "leave at the door"} for _ in range(random.randrange(3, 9))]}, separators=(",", ":"))
LUA = '''
local requests, n, i = {}, 0, 0
function init(args)
  for line in io.lines(args[2]) do
    local path, document = line:match("(%S+) (.*)")
    local headers = { Authorization = "Bearer " .. args[3] }
    if args[4] and args[4] ~= "" then headers.traceparent = args[4] end
    n = n + 1
    requests[n] = args[1] == "put" and wrk.format("PUT", path, headers, document) or wrk.format("GET", path, headers)
  end
  math.randomseed(os.time() + tonumber(tostring({}):sub(8)) % 100000)
end
function request() return requests[math.floor(n * math.random() ^ 2) + 1] end
'''
for binary in a.binaries:
    d = tempfile.mkdtemp()
    try:
        sp.run(on(a.servers) + [binary, "local", "up", "--dir", d, "--base-port", a.port, "--memory", "2GiB", "--nodes", a.nodes, "--gateways", "--detach"] + ([] if a.plain else ["--tls"]), check=True, capture_output=True)
        c = json.load(open(d + "/cluster.json"))
        records = [(f"t{t}", f"r-{k}", doc()) for t in range(50) for k in range(400)]
        lines = "".join((f'{{"tenant":"{t}","home":"east"}}\n' if k == "r-0" else "") + f'{{"tenant":"{t}","key":"{k}","value":{v}}}\n' for t, k, v in records)
        sp.run([binary, "import", "-", "--cluster", d + "/cluster.json"], input=lines.encode(), check=True, capture_output=True)
        random.shuffle(records)
        open(d + "/requests", "w").write("".join(f"/v1/tenants/{t}/records/{k} {doc()}\n" for t, k, _ in records))
        open(d + "/wrk.lua", "w").write(LUA)
        nodes, gateway = c["regions"]["east"], c["gateways"]["east"]
        if a.gateway: sp.run(["taskset", "-apc", a.gateway, str(gateway["pid"])], capture_output=True); time.sleep(1.2)
        def wrk(verb, to, conns, secs):
            return sp.run(on(a.wrk) + ["wrk", "-t", a.threads, "-c", conns, "-d", secs, "--latency", "-s", d + "/wrk.lua", to["http"], "--", verb, d + "/requests", c["token"], a.header], capture_output=True, text=True).stdout
        before = [cpu(n["pid"]) for n in nodes]; wrk("put", gateway, "64", "1")
        nodes = [n for _, n in sorted(zip([b - cpu(n["pid"]) for b, n in zip(before, nodes)], nodes), key=lambda x: x[0])]
        for row in a.rows.split(","):
            verb, where, conns = row.split(":")
            to = {"node": nodes[0], "follower": nodes[-1], "gateway": gateway}[where]
            if a.profile:
                perf = sp.Popen(["perf", "record", "-q", "-g", "-F", "2000", "-o", f"{a.profile}.{verb}.{where}", "-p", str(to["pid"]), "--", "sleep", a.secs])
            if verb == "steady":
                sp.run(["cc", "-O2", "-w", "-o", d + "/steady", os.path.dirname(os.path.abspath(__file__)) + "/steady.c", "-lm"], check=True)
                run = lambda secs: sp.run(on(a.wrk) + [d + "/steady", to["http"].rsplit(":")[2], c["token"], conns, secs, "8"], capture_output=True, text=True).stdout.split(None, 1)
                run("1.2"); was = cpu(to["pid"]); others = sum(cpu(n["pid"]) for n in nodes); count, rest = run(a.secs)
                print(os.path.basename(binary)[-10:], row, f"{1e6*(cpu(to['pid'])-was)/int(count):.1f}us nodes {1e6*(sum(cpu(n['pid']) for n in nodes)-others)/int(count):.1f}us", rest.strip(), flush=True)
                continue
            was = cpu(to["pid"]); out = wrk(verb, to, conns, a.secs); used = cpu(to["pid"]) - was
            if a.profile: perf.wait()
            count, rate = int(re.search(r"(\d+) requests in", out)[1]), float(re.search(r"Requests/sec:\s+(\S+)", out)[1])
            bad = " ".join(re.findall(r"(Non-2xx.*|Socket errors.*)", out))
            print(os.path.basename(binary)[-10:], row, f"{rate/1000:.1f}k {1e6*used/max(count,1):.1f}us p99", re.search(r"99%\s+(\S+)", out)[1], bad, flush=True)
    finally:
        sp.run([binary, "local", "down", "--dir", d], capture_output=True); shutil.rmtree(d)
