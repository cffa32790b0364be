#!/bin/bash
# pauses.sh BINARY: every node is stopped now and then.
b=$(realpath $1); lab=$(dirname $(realpath $0)); cd $(mktemp -d); R='"writes_per_s":3000,"reads_per_s":40000'
$b local up --dir c --detach --memory 1GiB --shards 12 --base-port 9100 >/dev/null
echo "{\"name\":\"p\",\"tenants\":2000,\"records_per_tenant\":50,\"phases\":[{\"name\":\"calm\",\"seconds\":6,$R},{\"name\":\"pauses\",\"seconds\":20,$R}]}" > w.json
$b bench --cluster c/cluster.json --workload w.json --load-only 2>/dev/null
S=$(( $(date +%s)+2 )); python3 $lab/pause.py c/cluster.json 27.5 8 &
$b bench --cluster c/cluster.json --workload w.json --start-at $S --other-faults overload 2>/dev/null | grep -E "^(calm|pauses),|^  (write|read|Missed)|Wrong|WRONG" | tr -s ' ' | sed 's/:.*offered//' | cut -c1-50; wait
$b local down --dir c >/dev/null; rm -rf $PWD
