#!/usr/bin/env python3
# usage: run.py VARIANT...  Each call runs the next variant, WORKLOAD:VIEW[+option...] or skip. VIEW is system, nodes or report.
import collections as C,glob,json,os,re,shutil,signal,subprocess,sys,tempfile,threading,time,urllib.request as U
n=int(open('.count').read()) if os.path.exists('.count') else 0
open('.count','w').write(str(n+1))
v=(sys.argv[1:]+['skip']*9)[n]
if v=='skip': sys.exit(0)
name,rest=v.split(':');view,*opts=rest.split('+')
w=json.load(open(name if '/' in name else f'workloads/{name}.json'))
for o in opts:
    if o[:2]=='X=': os.environ['X']=o[2:]
if 'fall' in opts: rate=w['phases'][1]['rate'];w['phases'][1:]=[dict(duration_s=35,rate=rate),dict(duration_s=35,rate=rate/5)]
total=sum(p['duration_s'] for p in w['phases'])
F=lambda a,d,t,k:w.setdefault('faults',[]).append(dict(at_s=a,duration_s=d,target=t,kind=k))
if 'down' in opts: F(5,total-5,'ledger:0','kill');F(5,total-5,'ledger:3','kill')
T=tempfile.mkdtemp();json.dump(w,open(T+'/w.json','w'));D=T+'/d'
t0=time.time()
p=subprocess.Popen([os.environ.get('K','./kiwara'),'bench','--workload',T+'/w.json','--json','--directory',D]+[o for o in opts if o[:2]=='--'],stdout=open(T+'/out','w'),stderr=open(T+'/err','w'),start_new_session=True)
err=lambda:open(T+'/err').read()
def wait_for(text):
    while text not in err() and p.poll() is None and time.time()-t0<200: time.sleep(.2)
    return time.time()
t1=wait_for('connecting the')
A={f.split('/')[-2]:json.load(open(f))['admin_listen'] for f in sorted(glob.glob(D+'/*/config.json'))}
def get(node,path):
    try: return U.urlopen(f'http://{A[node]}/{path}',timeout=3).read().decode()
    except Exception: return ''
def metrics(node): return {k:float(x) for k,x in (l.rsplit(' ',1) for l in get(node,'metrics').splitlines() if l[0]!='#' and '_bucket' not in l)}
def table(f): return {l.split()[0].strip(':'):int(l.split()[1]) for l in open(f)}
R={}
def processes():
    r=C.defaultdict(lambda:[0,0,0])
    for f in glob.glob('/proc/[0-9]*/stat'):
        try: s=open(f).read().rsplit(')',1)[1].split();c=open(f[:-4]+'cmdline').read()+os.readlink(f[:-4]+'cwd')
        except Exception: continue
        role=next((x[0] for x in('matcher','ledger','gateway') if D+'/'+x in c),'L' if '--join' in c else 'c' if T in c else None)
        if role: R[f.split('/')[2]]=role;r[role][0]+=int(s[11])+int(s[12]);r[role][1]+=int(s[21])/2**18
    return r
def system():
    d=[l.split() for l in open('/proc/diskstats') if re.search(r' [vs]d[a-z] ',l)]
    return dict(t=time.time(),m=table('/proc/meminfo'),v=table('/proc/vmstat'),c=list(map(int,open('/proc/stat').readline().split()[1:])),p=processes(),w=sum(int(x[9]) for x in d),
      psi=[int(open('/proc/pressure/'+x).readline().split('=')[-1]) for x in('memory','io')],tcp=int(re.search(r'TCP:.* mem (\d+)',open('/proc/net/sockstat').read())[1]))
t2=wait_for('sending the load');o=[f'{v} up {t1-t0:.0f} load {t2-t0:.0f} '+('ifma' if 'ifma' in open('/proc/cpuinfo').read() else 'avx2')]
S=[];M=[];N=['matcher-0','matcher-3','ledger-1','gateway-0'];step=total/16
def sockets():
    states=C.Counter();queued=C.Counter()
    for l in list(open('/proc/net/tcp'))[1:]:
        f=l.split();side='c' if int(f[1][-4:],16)>=32768 else 's';states[side+f[3][1]]+=1;queued[side]+=int(f[4][9:],16)>>10
    return ' '.join(f'{k}:{c//1000}k' for k,c in states.most_common(6))+f" rxMiB c{queued['c']>>10} s{queued['s']>>10}"
X=[]
for i in range(11 if view=='perf' else 17):
    time.sleep(max(0,t2+step*i-time.time()));S.append(system());M.append({x:metrics(x) for x in N})
    S[-1]['opens']=int([l for l in open('/proc/net/snmp') if l[:4]=='Tcp:'][1].split()[5])
    if view=='perf' and i in(3,9): X.append(subprocess.Popen(f"perf record -q -e cpu-clock -F 49 -g -p {','.join(k for k,r in R.items() if r in 'gL')} -o {T}/p{i} -- sleep 4",shell=True,stderr=subprocess.DEVNULL))
def profile(i,count):
    out=subprocess.run(f'perf script -i {T}/p{i} -F pid,ip,sym',shell=True,capture_output=True,text=True).stdout;c=C.defaultdict(C.Counter);lines=[]
    short=lambda x:re.sub(r'\[.*|[(*)]|\.func.*|\.abi0','',x).split('/')[-1].split('.',1)[-1][-26:]
    for e in out.split('\n\n'):
        l=e.split('\n');l=l if l[0] else l[1:]
        if len(l)<2: continue
        role=R.get(l[0].strip());f=[x.split(None,1)[-1] for x in l[1:] if x.strip()];c[role]['all']+=1
        own=[x for x in f if 'kiwara' in x];core=[x for x in own if re.search('clientcore|gateway|loadgen',x)]
        c[role]['/'.join([short((core or own or [x for x in f if 'goexit' not in x and 'gowrap' not in x][::-1] or ['?'])[0])]+[x[10:] for x in f if x[:10]=='__x64_sys_'][:1]+['fault']*any('page_fault' in x for x in f))]+=1
        if '.' not in f[0]: c[str(role)+'k'][f[0][:22]]+=1
    return [f'{i}{r} '+' '.join(f'{k} {x}' for k,x in c[r].most_common(m)) for r,m in(('L',count),('Lk',count//3),('g',count//2+1))]
if view=='perf':
    for x in X: x.wait()
    o+=[sockets()]
live=' '.join(f"{x[0]} {M[-1][x].get('go_memstats_next_gc_bytes',0)/2**20:.0f}/{M[-1][x].get('process_resident_memory_bytes',0)/2**20:.0f}" for x in N)
rss=lambda s:'/'.join(f"{s['p'][r][1]:.0f}" for r in 'mlgLc')
def row(i,is_long):
    a,b=S[i-1],S[i];dt=b['t']-a['t'];m,k=M[i]['matcher-0'],M[i-1]['matcher-0'];inc=lambda x:m.get(x,0)-k.get(x,0)
    r=f"{b['t']-t2:.0f} {m.get('kiwara_cut_batch',0):.0f}+{inc('kiwara_cut_batch'):.0f} {inc('kiwara_cleared_operations_total')/dt/1e3:.0f}k f{b['m']['MemFree']/2**20:.0f} "+'/'.join(f"{(b['c'][j]-a['c'][j])/dt/100:.0f}" for j in(0,2,3,7))
    if is_long: r+=f" c{b['m']['Cached']/2**20:.0f} d{b['m']['Dirty']/2**10:.0f} w{(b['w']-a['w'])/2048/dt:.0f} P"+'/'.join(f"{(y-x)/dt/1e4:.0f}" for x,y in zip(a['psi'],b['psi']))+f" k{b['v']['compact_stall']-a['v']['compact_stall']} T{b['tcp']/256:.0f} {rss(b)} "+'/'.join(f"{(b['p'][x][0]-a['p'][x][0])/dt/100:.0f}" for x in 'mlgL')
    return r
warnings=C.Counter();first={}
for f in glob.glob(D+'/*/node.log'):
    for l in open(f):
        try: e=json.loads(l)
        except Exception: continue
        if e['level']!='INFO': key=e.get('node','?')[0]+':'+e['msg'][:42];warnings[key]+=1;first[key]=min(first.get(key,'z'),e['time'])
import calendar
W='; '.join(f"{k} x{c}@{calendar.timegm(time.strptime(first[k][:19],'%Y-%m-%dT%H:%M:%S'))-t2:.0f}" for k,c in warnings.most_common(6))
if view=='perf': o+=['|'.join(row(i,False).split(' ',2)[2].replace(' f',' ').split()[0]+f" o{(S[i]['opens']-S[i-1]['opens'])/5e3:.1f}" for i in range(2,11)),row(10,True)]
elif view=='system': o+=[rss(S[0])+' '+live]+[row(i,True) for i in range(1,17)]+[W[:400]]
elif view=='nodes':
    for i in range(2,17):
        slow=[]
        for x in N[0],N[2],N[3]:
            for k,s in M[i][x].items():
                if 'seconds_sum{' in k and (c:=M[i][x][k.replace('_sum','_count')]-M[i-1][x].get(k.replace('_sum','_count'),0))>0 and not re.search('proposal|ledger_(dur|com)|mirror|acknowl',k):
                    slow.append(((s-M[i-1][x].get(k,0))/c*1e3,x[0]+'.'+'_'.join(y[:4] for y in k.split('"')[1].split('_'))))
        o.append(row(i,False)+' '+' '.join(f'{k}{s:.0f}' for s,k in sorted(slow)[::-1][:5]))
    o.append(W[:200])
else:
    try: p.wait(int(os.environ.get('CHECK_TIMEOUT',300)));d=json.load(open(T+'/out'))
    except Exception: d=None;o+=[row(i,False) for i in range(1,17)]+[err()[-500:]]
    if d:
        o.append(f"viol {d['violations']} {time.time()-t0:.0f}s rss {rss(S[-1])} {live} minfree {min(s['m']['MemFree'] for s in S)>>20} cpu "+'/'.join(f"{(S[-1]['c'][j]-S[4]['c'][j])/(S[-1]['t']-S[4]['t'])/100:.1f}" for j in(0,2,3,7)))
        for q in d['phases'][1:]:
            s=q['settle_ms'];o.append(f"p50 {s['p50']:.0f} p99 {s['p99']:.0f} fail {q['failed_share']} {q['failures'] or ''} gap {q['max_settlement_gap_ms']:.0f} read {q['read_ms']['p99']:.0f} "+' '.join(f"{k[:3]} {q['cpu_cores'][k]:.1f}/{q['peak_rss_mb'][k]}/{q['total_peak_rss_mb'][k]}" for k in('matcher','ledger','gateway','generator')))
        o.append(' '.join(f"{k[0]}.{k.split('.')[1][:12]} {x['p50']:.0f}/{x['p99']:.0f}" for k,x in d['phases'][-1]['stages_ms'].items() if x['p99']>25 and not re.search('proposal|ledger_(dur|com)|mirror',k))[:560])
        o.append(' '.join(str(int(x['max_settle_ms']/100)) for x in d['timeline']))
        o+=[f"{f['kind']} {f['node']} {f['recovery_ms']}" for f in d.get('faults') or []]+[W[:200]]
if p.poll() is None:
    p.send_signal(signal.SIGINT)
    try: p.wait(25)
    except Exception: os.killpg(p.pid,9)
if view=='perf': o+=profile(9,16)+profile(3,12)
shutil.rmtree(T,ignore_errors=True)
print('\n'.join(o)[:1990])
