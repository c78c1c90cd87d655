#!/bin/bash
# Runs four paced benchmarks at a time on eight CPUs each, beside two processes that stand in for the network's CPU time.
# Each argument is CHECKOUT,VARIABLE=VALUE,...
root=$(cd .. && pwd)
runOne() {
  local cpus=$1 variant=$2 pids=() port=$((22000 + ${1%-*}))
  for _ in 1 2; do
    taskset -c $cpus python3 -c '
import time, socket, sys
s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
while True:
    end = time.monotonic() + 0.0003
    while time.monotonic() < end: pass
    s.sendto(time.time_ns().to_bytes(8, "big"), ("127.0.0.1", int(sys.argv[1])))
    time.sleep(0.0003)' $port & pids+=($!)
  done
  IFS=, read -r checkout settings <<<"$variant"
  (cd $root/$checkout/internal/matcher/pipeline && env PROBE=$port ${settings//,/ } taskset -c $cpus $root/$checkout/x.test -test.run '^$' -test.bench Matcher -test.benchtime 1x -preset low-latency -paced -rate ${RATE:-2000000} -warm-up-batches 30 -batches 100 2>&1) |
    awk -v v=$variant '/^Benchmark/{for(i=3;i<NF;i+=2)m[$(i+1)]=$i; printf "%s a%.1f k%.1f d%.1f c%.1f cpu%d p%.0f/%.0f/%.0f w%d/%d/%d\n",v,m["admit-ms"],m["accept_keys-ms"],m["decrypt-ms"],m["clear-ms"],m["cpu-ns/operation"],m["result-p50-ms"],m["result-p90-ms"],m["result-p99-ms"],m["wake50"],m["wake90"],m["wake99"]} /^panic|^fatal/{print v,$0}'
  kill "${pids[@]}"
}
mapfile -t variants < <(shuf -e "$@")
for ((i = 0; i < ${#variants[@]}; i += 4)); do
  for group in 0 1 2 3; do runOne $((8 * group))-$((8 * group + 7)) ${variants[i + group]} & done
  wait
done | sort
grep -m1 -A1 'cpu family' /proc/cpuinfo | tr -d '\n\t'; grep -o 'sched_vcpu[^ ]*' /proc/cmdline
