#!/usr/bin/env python3
"""web.py BINARY SECONDS ROW...   A ROW is like put,leader,64,round=0.5. Prints the rate, and CPU in us of the target and of all servers."""
import json, os, random, re, shutil, subprocess, sys, tempfile, time, urllib.request, ssl
binary, seconds, rows = sys.argv[1], sys.argv[2], sys.argv[3:]
d = tempfile.mkdtemp(); os.environ["HP_LAB"] = d + "/lab.json"; os.environ["HOMEPORT_CLUSTER"] = d + "/c/cluster.json"
hp = lambda *a, **k: subprocess.run([binary, *a], check=True, capture_output=True, text=True, **k).stdout
def doc(): return json.dumps({"status": random.choice(["open", "paid", "shipped"]), "lines": [{"sku": f"SKU-{random.randrange(99999)}", "quantity": random.randrange(30), "price_cents": random.randrange(9999)} for _ in range(6)]}, separators=(",", ":"))
def cpu(p): return sum(map(int, open(f"/proc/{p['pid']}/stat").read().split()[13:15])) / 100
try:
    hp("local", "up", "--dir", d + "/c", "--tls", "--gateways", "--memory", "2GiB", "--detach")
    c = json.load(open(d + "/c/cluster.json")); east = c["regions"]["east"]
    if "GATEWAY_CORES" in os.environ:  # It is started again there, so that it takes them for its whole machine.
        pid = c["gateways"]["east"]["pid"]
        command = open(f"/proc/{pid}/cmdline").read().split("\0")[:-1]
        os.kill(pid, 9); time.sleep(0.3)
        gateway = subprocess.Popen(["taskset", "-c", os.environ["GATEWAY_CORES"], *command], stderr=subprocess.DEVNULL)
        c["gateways"]["east"]["pid"] = gateway.pid
        import atexit; atexit.register(gateway.kill)
    def ask(method, path, body):
        r = urllib.request.Request(east[0]["http"] + path, body.encode(), {"Authorization": "Bearer " + c["token"]}, method=method)
        urllib.request.urlopen(r, context=ssl._create_unverified_context()).read()
    from concurrent.futures import ThreadPoolExecutor
    def make(t):
        ask("PUT", f"/v1/tenants/t{t}", '{"home":"east"}')
        ask("POST", f"/v1/tenants/t{t}/commits", '{"ops":[%s]}' % ",".join('{"put":"k%d","value":%s}' % (k, doc()) for k in range(100)))
    list(ThreadPoolExecutor(40).map(make, range(200)))
    open(d + "/docs", "w").write("".join(doc() + "\n" for _ in range(5000)))
    open(d + "/w.lua", "w").write('''local all = {}
function init(a) local docs = {} for l in io.lines(a[2]) do docs[#docs+1] = l end
  for i = 1, 8000 do all[i] = wrk.format(a[1], "/v1/tenants/t" .. math.random(0,199) .. "/records/k" .. math.random(0,99),
    {Authorization = "Bearer " .. a[3], ["Content-Type"] = "application/json"}, a[1] == "PUT" and docs[math.random(#docs)] or nil) end end
function request() return all[math.random(#all)] end
function done(s, l) io.write(string.format("RESULT %d %d %d %d\\n", s.requests, s.duration, l:percentile(99), s.errors.status + s.errors.read + s.errors.timeout)) end''')
    def wrk(verb, to, n, s):
        pin = ["taskset", "-c", os.environ["WRK_CORES"]] if "WRK_CORES" in os.environ else []
        out = subprocess.run([*pin, "wrk", "-t", str(min(int(os.environ.get("WRK_THREADS", 4)), n)), "-c", str(n), "-d", s, "-s", d + "/w.lua", to["http"], "--", verb.upper(), d + "/docs", c["token"]], capture_output=True, text=True).stdout
        return map(int, out.split("RESULT")[1].split())
    before = [cpu(n) for n in east]
    wrk("put", c["gateways"]["east"], 64, "1")
    east = [n for _, n in sorted(zip([b - cpu(n) for b, n in zip(before, east)], east), key=lambda x: x[0])]
    servers = east + c["regions"]["west"]
    for row in rows:
        verb, where, n, *settings = row.split(",")
        json.dump({"start": 0, "slot": 1, "settings": [{k: float(v) for k, v in (s.split("=") for s in settings)}]}, open(d + "/lab.json", "w"))
        time.sleep(1.02 - time.time() % 1 if settings else 0.3)
        to = {"leader": east[0], "follower": east[2], "gateway": c["gateways"]["east"]}[where]
        was = cpu(to), sum(map(cpu, servers))
        perf = "PERF" in os.environ and subprocess.Popen(["perf", "record", "-qg", "-o", f"{os.environ['PERF']}-{verb}-{where}-{n}", "-p", str(to["pid"]), "--", "sleep", seconds])
        count, took, p99, bad = wrk(verb, to, int(n), seconds)
        print(f"{row} {count / took * 1e3:.1f}k p99 {p99 / 1e3:.1f} us {(cpu(to) - was[0]) / count * 1e6:.1f} {(sum(map(cpu, servers)) - was[1]) / count * 1e6:.0f}" + (f" BAD {bad}" if bad else ""), flush=True)
        perf and perf.wait()
finally:
    hp("local", "down", "--dir", d + "/c"); shutil.rmtree(d)
