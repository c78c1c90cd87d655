import json,os,subprocess,sys,shutil,random,time
variants=sys.argv[1:]
n=int(open('/tmp/count').read()) if os.path.exists('/tmp/count') else 0
open('/tmp/count','w').write(str(n+1))
preset,_,fv=variants[n%len(variants)].partition(' ')
w=json.load(open('workloads/surges.json'))
w['phases']=[dict(duration_s=d,rate=r*1000) for d,r in [(2,250),(2,250),(7,1200),(2,250),(2,250),(7,4000),(3,250),(2,250)]]
json.dump(w,open('/tmp/w.json','w')); shutil.rmtree('/tmp/d',ignore_errors=True)
subprocess.run('timeout 85 ./k bench --workload /tmp/w.json --preset %s --node-cpus 0-19 --generator-cpus 20-31 --directory /tmp/d --json --seed %d >/tmp/r.json 2>/tmp/err'%(preset,random.randrange(9999)),shell=True,env={**os.environ,'FV':fv})
print(preset,fv)
rows=[]
for l in open('/tmp/d/gateway-1/node.log'):
    if '"DBG"' in l:
        j=json.loads(l); t=j['time']; s=j['s'].split(); rows.append((int(t[14:16])*60+float(t[17:22]),s))
try:
  t0=next(t for t,s in rows if int(s[11])>2000); nxt=t0+3.9
  for t,s in rows:
    if t>=nxt and t<t0+25:
        nxt=t+(0.5 if 15<t-t0<19 else 0.9); print('%.1f r%d l%d q%s b%s u%d Q%d s%s/%s'%(t-t0,int(s[1])/1e3,int(s[3])/1e3,s[5],s[7],int(s[11])/1e3,int(s[13].split('/')[0])/1e3,s[15],s[17]))
except Exception as e: print(e)
r=json.load(open('/tmp/r.json'))
for p in r['phases']:
    o=p['other_traders'];c=p['cpu_cores']
    print("%d>%d f%.1f/%.2f/%.2f p%d %d/%d g%d c%.0f/%.0f/%.0f/%.0f"%(p['offered_per_s']/1e3,p['settled_per_s']/1e3,100*p['failed_share'],100*o['failed_share'],100*p['failed_cancel_share'],p['settle_ms']['p50'],p['settle_ms']['p99'],o['settle_ms']['p99'],p['max_settlement_gap_ms'],c['matcher'],c['gateway'],c['ledger'],c['generator']))
print(r['violations'],r['failures'])
