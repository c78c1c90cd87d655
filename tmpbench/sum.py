import json,sys
r=json.load(open(sys.argv[1]))
for p in r['phases']:
    o=p['other_traders']
    print("%2ds %5dk set %4dk fail %4.1f/%5.2f/%5.2f p50 %4d p99 %4d/%4d gap %d"%(p['duration_s'],p['offered_per_s']/1e3,p['settled_per_s']/1e3,100*p['failed_share'],100*o['failed_share'],100*p['failed_cancel_share'],p['settle_ms']['p50'],p['settle_ms']['p99'],o['settle_ms']['p99'],p['max_settlement_gap_ms']), *( [] if len(sys.argv)>2 else [p['failures'],p['cpu_cores']]))
print('violations',r['violations'],r['failures'])
