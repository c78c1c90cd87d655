#!/bin/bash
# Usage: run.sh observe|plain BENCH_FLAGS. Needs bin/kiwara and bin/watch.
mode=$1; shift; D=$(mktemp -d -p .); N=$D/pk/network.json; mkdir $D/pk
bin/kiwara bench --workload workloads/peak.json --directory $D/pk "$@" > $D/log 2>&1 & B=$!
if [ $mode = observe ]; then
  until grep -q 'sending the load' $D/log || ! kill -0 $B; do sleep 0.3; done
  bin/kiwara index --network $N --database $D/db --markets --listen 127.0.0.1:26001 2> $D/index.log & I=$!
  bin/watch $N > $D/watch.log 2>&1 & W=$!
  until grep -q 'load has ended' $D/log || ! kill -0 $B; do
    sleep 1; echo "$(date +%s%3N) $(curl -s 127.0.0.1:26001/v1/status | tr -d ' \n')" >> $D/status
    echo "index cpu $(cut -d' ' -f14,15 /proc/$I/stat) $(grep VmHWM /proc/$I/status|tr -s ' ') watch cpu $(cut -d' ' -f14,15 /proc/$W/stat)" > $D/cpu
  done
  kill $I $W
fi
wait $B; rc=$?
grep -E '^(operations/s|settle ms|read ms|failed|gateway: c|ledger: c|matcher: c|.*[Vv]iolat)' $D/log | tr -s ' ' | cut -c1-150
if [ $mode = observe ]; then
  python3 - $D/status <<'P'
import sys,re,datetime
lags=[]
for l in open(sys.argv[1]):
    m=re.search(r'(\d{4}-[\dT:.-]+)Z',l)
    if m: lags.append(round(int(l.split()[0])/1e3-datetime.datetime.fromisoformat(m[1]+'+00:00').timestamp(),1))
print('index lag s',*lags)
P
  cat $D/cpu; cut -c1-200 $D/watch.log | head -4; tail -1 $D/index.log | cut -c1-200
fi
rm -rf $D; exit $rc
