#!/usr/bin/env python3
"""Usage: ab.py CASE... ; run N of a checkout uses case N. CASE = members:load+load, load = workload,rate,seconds,flags"""
import json,os,re,subprocess as sp,sys,time,glob,shutil,collections,datetime
here=os.path.dirname(os.path.abspath(__file__))
K=os.environ.get('K',os.path.abspath('target/release/kupari'))
NF='/tmp/ab.n' if os.environ.get('SHARED') else '.n'
n=int(open(NF).read()) if os.path.exists(NF) else 0
open(NF,'w').write(str(n+1))
case=sys.argv[1:][n%len(sys.argv[1:])]
members,loads,*extra=case.split(':')
D=os.environ.get('D','/tmp/net'); shutil.rmtree(D,ignore_errors=True)
env=dict(os.environ,KUPARI_LOG='info,kupari_protocol::aggregation::aggregator=debug,kupari_protocol::leader::aggregator=debug,kupari_protocol::aggregation::ranking=debug,kupari_protocol::aggregation::handler=trace')
env.update(x.split('=') for x in extra)
CAT=[('ed','dalek|sha512|Sha512'),('bls','blst|mul[xq]?_mont|sqr[xq]?_mont|_384|_382|384x|ct_inverse|POINTon|_fp'),('sha','sha2|Digest'),('tls','ring_core|rustls|aes|ring::'),('alloc','mi_|mimalloc'),('mem','memcpy|memmove|memset|memcmp'),('tokio','tokio|mio::|futures'),('http','hyper|axum|serde|http|tower'),('net','transport|scheduler|kupari_pool'),('types','kupari_types'),('proto','kupari_protocol'),('node','kupari_')]
def stat(): return list(map(int,open('/proc/stat').readline().split()[1:9]))
def prof(top):
    out=sp.run('perf script -i %s.perf -F comm,ip,sym'%D,shell=True,capture_output=True,text=True).stdout
    c=collections.Counter();s=collections.Counter();t=0
    for l in out.splitlines():
        p=l.split(None,2)
        if len(p)<3: continue
        t+=1
        if p[0]=='swapper': c['idle']+=1; continue
        if p[0].startswith('tokio'): c['bench']+=1; continue
        if p[1].startswith('ffff'): k='K'+(p[0][:3] if p[0] in('kupari','log','api') else 'oth')
        else: k=next((a for a,b in CAT if re.search(b,p[2])),'other')
        c[k]+=1
        if k not in('ed','bls'): s[re.sub(r'<.*?>|::h[0-9a-f]{16}','',p[2])[-24:]]+=1
    print(' '.join(f'{k}{100*v/t:.1f}' for k,v in c.most_common()))
    if top: print(' '.join(f'{k} {100*v/t:.1f}' for k,v in s.most_common(top)))
def tree(root,limit):
    out=sp.run('perf script -i %s.perf -F comm,ip,sym --no-inline'%D,shell=True,capture_output=True,text=True).stdout
    t=collections.Counter();n=0
    for b in out.split('\n\n'):
        l=b.strip().split('\n'); c=l[0].strip()
        if c=='swapper' or len(l)<2: continue
        n+=1;k=[c[:6]]
        for x in reversed(l[1:]):
            p=x.split(None,1)
            if len(p)<2: continue
            f=p[1]
            if p[0].startswith('ffff'):
                m=re.match(r'__x64_sys_(\w+)|(exc_page_fault)',f)
                if not m: continue
                f='K'+(m[1] or 'pf')
            elif re.match(r'<?kupari',f):
                f=re.sub(r'::h[0-9a-f]{16}|\.llvm.*|::\{+closure[^}]*\}+','',f); w=re.findall(r'\w+',f); f=w[-1]
                if 'serialize' in f: f=f[:3]+re.search(r'[A-Z]\w+',p[1])[0][:9]
                if f=='advance': f='a'+[y for y in w if y[0].isupper() and len(y)>1][-1][:6] if any(y[0].isupper() and len(y)>1 for y in w) else f
            else: continue
            if f!=k[-1] and f not in('run_node','run','main','supervise_core','serve_until_signal'): k.append(f)
        for i in range(len(k)): t[tuple(k[:i+1])]+=1
    ch=collections.defaultdict(list)
    for k,v in t.items(): ch[k[:-1]].append((v,k))
    def show(k,mn):
        o=[]
        for v,c in sorted(ch[k],reverse=True):
            if 100*v/n<mn: break
            name=c[-1]
            while ch[c] and max(ch[c])[0]>.8*v and len(c)>1: c=max(ch[c])[1]; name=c[-1]
            x=show(c,mn); o.append(f'{name[:14]} {100*v/n:.1f}'+(f'({x})' if x else ''))
        return ' '.join(o)
    mn=.3
    while len(o:=show((),mn))>limit: mn*=1.05
    print(o)
def timeline(t0,limit):
    ph=collections.defaultdict(list);ev=[];cnt=collections.Counter()
    for f in glob.glob(D+'/**/*.log',recursive=True):
        for l in open(f,errors='replace'):
            try: t=datetime.datetime.fromisoformat(l[:26]+'+00:00').timestamp()-t0
            except ValueError: continue
            if t<0: continue
            if m:=re.search(r'certified a bundle.*batch_count=(\d+).*duration_ms=(\d+)',l): ev.append((t,re.search(r'member-(\d+)',f)[1],m[1],m[2]))
            elif m:=re.search(r'got a|sent a|applied a|signed a',l): ph[m[0]].append(t)
            elif m:=re.search(r'is late|has failed|started leading|WARN',l): cnt[m[0]]+=1
    ev.sort(); print(len(ev),'bundles',dict(cnt)); o='';pm=None;pt=ev[0][0] if ev else 0
    for t,m,b,d in ev: o+=(f'[{m}]' if m!=pm else '')+f'{round((t-pt)*100)}/{round(int(d)/10)}/{b} ';pm=m;pt=t
    if limit: print(o[:limit])
    import statistics as st
    big=[(t-int(d)/1000,t) for t,m,b,d in ev if int(b)>100][3:-2]
    if len(big)>2:
      for k,v in ph.items():
        q=[]
        for (s,c),(s2,c2) in zip(big,big[1:]):
            lo,hi=(s,s2) if k in('got a','sent a') else (c,c2)
            x=sorted(t-s for t in v if lo<=t<hi)
            if len(x)>50: q.append([x[int(len(x)*p)] for p in(.02,.25,.5,.67,.9)])
        print(k,[round(1000*st.median(z)) for z in zip(*q)],end=' ')
      print('round',round(1000*st.median(c-s for s,c in big)),'cycle',round(1000*st.median(b[0]-a[0] for a,b in zip(big,big[1:]))))
      bins=collections.defaultdict(lambda:[0,0])
      for (ta,ia),(tb,ib) in zip(IDLE,IDLE[1:]):
        for (s,c),(s2,_) in zip(big,big[1:]):
            if s<=ta-t0<s2:
                x=ta-t0; k=int(8*(x-s)/(c-s)) if x<c else 8+int(6*(x-c)/(s2-c)); bins[k][0]+=ib-ia; bins[k][1]+=tb-ta
      print('idle cores',[round(bins[k][0]/100/bins[k][1]) for k in sorted(bins)])
IDLE=[]
def sample():
    while True: x=stat(); IDLE.append((time.time(),x[3]+x[4])); time.sleep(.015)
import threading; threading.Thread(target=sample,daemon=True).start()
t=time.time()
open('/tmp/cost-groups.csv','w').write('member,group\n0,big\n'+''.join(f'{i},rest\n' for i in range(4,int(members))))
r=sp.run(env.get('PRE','').split()+[K,'devnet','up','--directory',D,'--members',members,'--block-interval',env.get('B','30s')]+env.get('UP','').split(),env=env,capture_output=True,text=True)
print(case,'up %.0fs'%(time.time()-t),r.stderr[-200:] if r.returncode else '', 'ifma' if 'avx512ifma' in open('/proc/cpuinfo').read() else 'avx2')
try:
  for load in loads.split('+'):
    w,rate,sec,fl=load.split(','); t0=time.time(); s0=stat()
    b=sp.Popen([K,'bench','--directory',D,'--workload',w,'--rate',rate,'--duration',sec+'s','--no-settle','--groups','/tmp/cost-groups.csv','--json']+['--uuids']*('u' in fl),env=dict(env,KUPARI_LOG='warn'),stdout=sp.PIPE,stderr=sp.PIPE,text=True)
    costs=''
    if 'p' in fl or 'c' in fl or 'g' in fl: time.sleep(4)
    if 'p' in fl: p=sp.Popen('perf record -a -F 299 -o %s.perf sleep 4'%D,shell=True,stdout=sp.DEVNULL,stderr=sp.DEVNULL)
    if 'g' in fl: p=sp.Popen('perf record -a -g -F 199 -o %s.perf sleep 5'%D,shell=True,stdout=sp.DEVNULL,stderr=sp.DEVNULL)
    if 'c' in fl: costs=sp.run([sys.executable,here+'/scripts/node_costs.py',K,D,'4'],capture_output=True,text=True).stdout
    o,e=b.communicate(); d=[y-x for x,y in zip(s0,stat())]
    try:
        j=json.loads(o); f=j['finality_ms']
        print(f"{w[:3]} {rate}: {f['p50']:.0f}/{f['p90']:.0f}/{min(f['p99'],1e6):.0f} w{[round(min(x,1e6)) for x in j['window_p99_ms']]} cpu{j['cpu_cores']:.1f}+{j['bench_cpu_cores']:.1f} mem{j['peak_memory_bytes']/1e9:.0f} viol{j['violation_count']} steal{d[7]/100:.0f}")
        print(' '.join(g['name']+':'+','.join(k[0]+'%.0f/%.0f'%(g[k]['p50'],g[k]['p99']) for k in g if 'finality' in k) for g in j['groups']))
    except Exception: print('ERR',e[-300:])
    if costs: print(re.sub(r'(wchar|read_bytes|\S+ switches(?<!core switches)) [\d.]+,? ?|,|metrics ','',costs).strip())
    if 'p' in fl: p.wait(); prof(18 if 's' in fl else 0)
    if 'g' in fl: p.wait(); tree('',1700)
    timeline(t0,(1100 if 'T' in fl else 450 if 't' in fl else 0))
finally:
  sp.run([K,'devnet','down','--directory',D],capture_output=True)
  if 'KEEP' not in env: shutil.rmtree(D,ignore_errors=True)
