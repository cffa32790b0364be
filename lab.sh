#!/bin/bash
# Each call runs the next two lines of lab.txt side by side.
n=$(cat /tmp/labn 2>/dev/null || echo 0); echo $((n+1)) > /tmp/labn
export TMPDIR=/dev/shm
for side in 0 1; do
 line=$(sed -n "$((2*n+side+1))p" lab.txt); [ -n "$line" ] || continue; b=$((16*side)); c=""
 for i in 0 2 4 6 8 10; do c="$c $((b+i))-$((b+i+1))"; done
 ( echo "## $line"; env ${line%%|*} timeout ${LIMIT:-70} taskset -c $((b+12))-$((b+15)) bin/cell -base-port $((8100+2000*side)) -cores "$c" -shards 12 -scale 0.17 -records 150000 -tenants 10000 -memory 3GiB -backlog 360000 -cut-rate 30000 -seconds 7 ${line##*|} > /tmp/full$side 2>&1
   sed -n '/^\(drain\|return\|replay\|cell\): /,$p;/^Rejoin/p' /tmp/full$side | sed 's/ms at the leader, //; s/admission [0-9.]* //' | cut -c1-230 | head -6 ) > /tmp/out$side &
done; wait; cat /tmp/out0 /tmp/out1; rm -f /tmp/out?
