#!/bin/bash
# overload.sh BINARY: reads with little skew, 4% of the files evicted, two nodes on two cores.
b=$(realpath $1); lab=$(dirname $(realpath $0)); cd $(mktemp -d)
up() { taskset -c $1 $b local up --dir c --nodes 1 --shards 12 --tls --detach --memory 1GiB --rtt 10ms --base-port 7100 >/dev/null; }
F='"writes_per_s":1000,"tenant_zipf":0.5,"key_zipf":0.5'; ph="{\"name\":\"warm\",\"seconds\":3,$F,\"reads_per_s\":30000}"
for r in 40000 70000 110000; do ph="$ph,{\"name\":\"to$r\",\"seconds\":3,$F,\"reads_per_s\":$r},{\"name\":\"r$r\",\"seconds\":3,$F,\"reads_per_s\":$r}"; done
echo "{\"name\":\"r\",\"tenants\":1500,\"records_per_tenant\":1500,\"phases\":[$ph]}" > w.json
up 0-9; $b bench --cluster c/cluster.json --workload w.json --load-only 2>/dev/null; $b local down --dir c >/dev/null; sync c/data/*/copies/store/*; up 0-1
python3 $lab/evict.py 24 0.7 >/dev/null & S=$(( $(date +%s)+3 ))
for i in 0 1 2 3; do GOMAXPROCS=2 taskset -c 2-9 $b bench --cluster c/cluster.json --workload w.json --start-at $S --part $i/4 --raw p$i.json --other-faults overload >/dev/null 2>&1 & done; wait
$b bench merge p?.json 2>&1 | awk '/^(warm|to)/{s=1} /^r[0-9]|^Wrong/{s=0} !s' | grep -E "^r[0-9]|^  read|Wrong|WRONG" | tr -s ' ' | cut -c1-60
$b local down --dir c >/dev/null; rm -rf $PWD
