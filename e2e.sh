#!/bin/bash
# Prints the main rows of one run of "peak". The arguments go to kiwara bench.
timeout 100 ./kiwara bench --workload workloads/peak.json --seed $RANDOM "$@" 2>err.txt >out.txt || tail -3 err.txt
grep -E '^(operations/s|settle ms|failed %|(matcher|gateway|ledger|generator): cores|matcher.(clear|order_cut|accept_keys) )' out.txt | awk -F'  +' '{split($1,n," "); printf "%s %s; ", n[1], $3}' | sed 's| / |/|g'
tail -1 out.txt | sed 's/.*: //'
