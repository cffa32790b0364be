#!/bin/bash
# Runs a drain and a replay side by side, with the servers of the current folder.
export TMPDIR=/dev/shm
trials=("-backlog 330000 -cut-rate 30000 -seconds 6 drain" "-stranded 60000 -stranded-tenants 800 -seconds 4 replay")
for side in 0 1; do
 b=$((12*side)); c=""
 for i in 0 2 4 6 8 10; do c="$c $((b+i))-$((b+i+1))"; done
 ( timeout 65 taskset -c 24-31 ../candidate/bin/cell -base-port $((8100+2000*side)) -cores "$c" -shards 12 -scale 0.25 -records 100000 -tenants 10000 -memory 3GiB ${trials[side]} > /tmp/full$side 2>&1
   sed -n '/^\(drain\|return\|replay\|cell\): /,$p;/^Rejoin/p' /tmp/full$side | sed 's/ms at the leader, //; s/admission [0-9.]* //' | cut -c1-200 | head -8;  grep "generator's delay" /tmp/full$side | awk '{printf " late %s", $5}'; echo ) > /tmp/out$side &
done; wait; cat /tmp/out0 /tmp/out1; tail -7 /tmp/archive; : > /tmp/archive
