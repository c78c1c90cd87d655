#!/usr/bin/env python3
# usage: run.py VARIANT...   Each call runs the next variant: preset[+fault...], or skip.
import json,os,subprocess,sys,time,shutil
n=int(open('.count').read()) if os.path.exists('.count') else 0
open('.count','w').write(str(n+1))
v=sys.argv[1+n]
if v=='skip': sys.exit(0)
preset,*opts=v.split('+')
w=json.load(open(os.environ.get('W','workloads/deep_books.json')));w['faults']=[]
F=lambda a,d,t,k:w['faults'].append(dict(at_s=a,duration_s=d,target=t,kind=k))
if 'down' in opts: F(5,200,'ledger:0','kill');F(5,200,'ledger:3','kill');w['faults'][0]['duration_s']=w['faults'][1]['duration_s']=83
if 'kill' in opts: F(72,1,'matcher:2','kill')
if 'wipe' in opts: F(76,1,'matcher:5','wipe')
json.dump(w,open('w.json','w'))
shutil.rmtree('prof',ignore_errors=True)
t=time.time()
r=subprocess.run(['./kiwara','bench','--workload','w.json','--json','--preset',preset]+(['--profiles','prof'] if 'prof' in opts else []),capture_output=True,text=True)
try: d=json.loads(r.stdout)
except Exception: print(r.stderr[-1900:]);sys.exit(1)
o=[f"{v} rc{r.returncode} {time.time()-t:.0f}s viol {d['violations']} "+('ifma' if 'ifma' in open('/proc/cpuinfo').read() else 'avx2')]
for p in d['phases'][1:]:
    s=p['settle_ms'];o.append(f"p50 {s['p50']:.0f} p99 {s['p99']:.0f} fail {p['failed_share']} {p['failures'] or ''} rej {p['rejected_share']} gap {p['max_settlement_gap_ms']:.0f} read {p['read_ms']['p99']:.0f} "+' '.join(f"{k[:3]} {p['cpu_cores'][k]:.1f}/{p['peak_rss_mb'][k]}" for k in('matcher','ledger','gateway','generator')))
keep='clear commit order_cut certify_result ledger_apply ledger_sync sync_chunks sync_votes admit publish capture_snapshot write_snapshot write_checkpoint hash_shard_state restore_state'.split()
for p in d['phases'][1],d['phases'][-1]:
    o.append(' '.join(f"{k.split('.')[1][:9]} {x['p50']:.0f}/{x['p99']:.0f}" for k,x in p['stages_ms'].items() if k.split('.')[1] in keep and x['p99']>0))
o.append(' '.join(str(int(x['max_settle_ms']/10)) for x in d['timeline']))
o+= [f"{f['kind']} {f['node']} {f['recovery_ms']}" for f in d.get('faults') or []]
if 'prof' in opts:
    for role in 'matcher','ledger':
        top=subprocess.run(f'go tool pprof -top -nodecount 9 kiwara prof/{role}.pprof',shell=True,capture_output=True,text=True).stdout.splitlines()[-9:]
        o.append(' '.join(l.split()[1]+l.split()[5].split('.')[-1][:18] for l in top))
if r.returncode: o.append(r.stderr[-200:])
print('\n'.join(o))
