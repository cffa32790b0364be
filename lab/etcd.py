#!/usr/bin/env python3
"""etcd.py SECONDS ROW...   As web.py, for three members of etcd with TLS, over its JSON gateway. Gets are serializable."""
import base64, json, os, random, shutil, subprocess, sys, tempfile, time
seconds, rows, d = sys.argv[1], sys.argv[2:], tempfile.mkdtemp()
subprocess.run(f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout {d}/k -out {d}/c -subj /CN=etcd -addext subjectAltName=IP:127.0.0.1", shell=True, check=True, capture_output=True)
url = lambda port: f"https://127.0.0.1:{port}"
members = [subprocess.Popen(["etcd", "--name", f"m{i}", "--data-dir", f"{d}/m{i}", "--listen-client-urls", url(9100 + i), "--advertise-client-urls", url(9100 + i),
    "--listen-peer-urls", url(9110 + i), "--initial-advertise-peer-urls", url(9110 + i), "--initial-cluster", ",".join(f"m{j}={url(9110 + j)}" for j in range(3)),
    "--peer-auto-tls", "--cert-file", d + "/c", "--key-file", d + "/k"], stderr=subprocess.DEVNULL) for i in range(3)]
def doc(): return json.dumps({"status": "open", "lines": [{"sku": f"SKU-{random.randrange(99999)}", "quantity": random.randrange(30), "price_cents": random.randrange(9999)} for _ in range(6)]}, separators=(",", ":"))
def cpu(p): return sum(map(int, open(f"/proc/{p.pid}/stat").read().split()[13:15])) / 100
b64 = lambda s: base64.b64encode(s.encode()).decode()
try:
    status = subprocess.run(["etcdctl", "--cacert", d + "/c", "--dial-timeout", "10s", "--endpoints", ",".join(url(9100 + i) for i in range(3)), "put", "a", "b"], capture_output=True)
    status = json.loads(subprocess.check_output(["etcdctl", "--cacert", d + "/c", "--endpoints", ",".join(url(9100 + i) for i in range(3)), "endpoint", "status", "-w", "json"]))
    leader = next(int(s["Endpoint"][-1]) for s in status if s["Status"]["leader"] == s["Status"]["header"]["member_id"])
    open(d + "/put", "w").write("".join(json.dumps({"key": b64(f"k{k}"), "value": b64(doc())}) + "\n" for k in range(8000)))
    open(d + "/range", "w").write("".join(json.dumps({"key": b64(f"k{k}"), "serializable": True}) + "\n" for k in range(8000)))
    open(d + "/w.lua", "w").write('''local all = {}
function init(a) for l in io.lines(a[2]) do all[#all+1] = wrk.format("POST", "/v3/kv/" .. a[1], {}, l) end end
function request() return all[math.random(#all)] end
function done(s, l) io.write(string.format("RESULT %d %d %d %d\\n", s.requests, s.duration, l:percentile(99), s.errors.status + s.errors.read + s.errors.timeout)) end''')
    for row in rows:
        verb, where, n = row.split(",")
        verb, to, was = {"get": "range"}.get(verb, verb), (leader + (where == "follower")) % 3, sum(map(cpu, members))
        pin = ["taskset", "-c", os.environ["WRK_CORES"]] if "WRK_CORES" in os.environ else []
        out = subprocess.run([*pin, "wrk", "-t", "4", "-c", n, "-d", seconds, "-s", d + "/w.lua", url(9100 + to), "--", verb, f"{d}/{verb}"], capture_output=True, text=True).stdout
        count, took, p99, bad = map(int, out.split("RESULT")[1].split())
        print(f"etcd {row} {count / took * 1e3:.1f}k p99 {p99 / 1e3:.1f} us {(sum(map(cpu, members)) - was) / count * 1e6:.0f}" + (f" BAD {bad}" if bad else ""), flush=True)
finally:
    for m in members: m.kill(); m.wait()
    shutil.rmtree(d)
