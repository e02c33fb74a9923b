"""ab.py BIN WORKLOAD LAB_CORES WARM_S WINDOW_S ROUNDS 'knobs|knobs' [lab flags]: one cluster whose knobs are switched."""
import json, os, subprocess, sys, time, tempfile, glob, statistics as st, collections
from pathlib import Path
W=str(Path(__file__).resolve().parent.parent); sys.path.insert(0,W)
from benchmarks.cost import __main__ as cost, counters
BIN,workload,nlab,warm,win,rounds,variants,*flags=sys.argv[1:]
allc=sorted(os.sched_getaffinity(0)); cores=allc[:len(allc)-int(nlab)]
warm,win,rounds,variants=int(warm),int(win),int(rounds),variants.split('|')
def note(self,pid,part):
    for t in counters.threads(pid):
        name=part
        if part=="executor.other": name="executor."+counters.read(t/"comm").strip().split("-")[0]
        elif part in("journal","store","metadata","lab"):
            if "Compiler" in counters.read(t/"comm"): name="jit"+part
        elif part=="worker.other" and t.name==str(pid): 
            name="worker.guest"; comm=counters.read(t/"comm").strip(); c=counters.read(t/"schedstat").split()
            if c and comm[:1]=='v': self.more[comm,t]=(int(c[0])/1e9,1)
        if c:=counters.read(t/"schedstat").split():
            self.last_seen[name,t]=(int(c[0])/1e9,int(c[2])); self.more[name,t]=(int(c[0])/1e9,int(c[1])/1e9)
counters.Counters.note_threads=note; counters.Counters.more={}
def read(c):
    r=c.read(); r.own=collections.defaultdict(float); r.wait=collections.defaultdict(float)
    for (n,_),(u,w) in c.more.items(): r.own[n]+=u; r.wait[n]+=w
    r.stat=[list(map(int,l.split()[1:9])) for l in open('/proc/stat') if l.startswith('cpu') and l.split()[0][3:] in map(str,cores)]
    r.lab=counters.cpu_s(lab.pid)[0]
    return r
def collapse(v):
    import ctypes
    libc=ctypes.CDLL(None); libc.mmap.restype=ctypes.c_void_p
    for role,node in nodes:
        for z in counters.children(node) if role=='executor' and 'huge' in v else []:
            for l in open(f'/proc/{z}/maps'):
                if 'r-xp' in l and ('/modules/' in l if 'mod' in v else l.endswith('/driftwood\n')):
                    with open(f'/proc/{z}/map_files/{l.split()[0]}') as f:
                        n=os.fstat(f.fileno()).st_size; p=libc.mmap(None,ctypes.c_size_t(n),5,2,f.fileno(),ctypes.c_long(0)); libc.madvise(ctypes.c_void_p(p),ctypes.c_size_t(n),25)
def huge():
    for role,node in nodes:
        for w in counters.descendants(node)[-1:] if role=='executor' else []: return [l.split()[1] for l in open(f'/proc/{w}/smaps_rollup') if 'FilePmd' in l][0]
with tempfile.TemporaryDirectory(dir=os.environ.get('RUN_DIR',W+'/target/lab')) as folder:
    folder=Path(folder); knobs=folder/'knobs'
    def put(v): (folder/'k').write_text(v+' trace='+os.environ.get('TRACE','1')); os.rename(folder/'k',knobs)
    put(variants[0])
    total=warm+(win+1)*rounds*len(variants)+1
    native='--native' in flags
    cmd=[BIN+'/driftwood-lab','run',f'{W}/workloads/{workload}.json','--json','--no-faults','--duration',str(total),*(['--cpus',','.join(map(str,cores))] if int(nlab) else []),*flags]+([] if native else ['--replicated'])
    t0=time.time()
    lab=subprocess.Popen(cmd,env=os.environ|{'DRIFTWOOD_LAB_DIR':str(folder),'DW_KNOBS':str(knobs),'DRIFTWOOD_DEPS':os.environ.get('DEPS',W+'/.deps')},stdout=open(folder/'report','w'),stderr=open(folder/'log','w'))
    try:
        while 'the clock is running' not in (folder/'log').read_text():
            if lab.poll() is not None: sys.exit((folder/'log').read_text()[-1500:])
            time.sleep(.05)
        began=time.time(); os.sched_setaffinity(0,set(allc)-set(cores) or cores)
        nodes=[('native',p) for p in counters.children(lab.pid)] if native else [(n['role'],n['pid']) for n in cost.nodes(folder)]
        c=counters.Counters(nodes); windows=[]; at=warm
        for r in range(rounds):
            for v in (variants if r%2==0 else variants[::-1]):
                time.sleep(max(0,began+at-time.time())); put(v); collapse(v)
                time.sleep(max(0,began+at+.9-time.time())); a=read(c)
                if os.environ.get('MEANWHILE') and r==int(os.environ.get('IN_ROUND',rounds-1)): subprocess.Popen(os.environ['MEANWHILE'],shell=True,env=os.environ|{'N':str(variants.index(v)),'CPUS':','.join(map(str,cores)),'FOLDER':str(folder)})
                time.sleep(max(0,began+at+.9+win-time.time())); b=read(c); b.huge=huge()
                windows.append((v,at+1,a,b)); at+=win+1
        lab.wait()
    finally: lab.terminate(); lab.wait()
    if not (folder/'report').read_text(): sys.exit((folder/'log').read_text()[-1500:])
    rep=json.loads((folder/'report').read_text())
    notes=[json.loads(l) for f in glob.glob(str(knobs)+'.*') for l in open(f) if l.endswith('\n')]
    if os.environ.get('KEEP'): json.dump([rep,notes],open(os.environ['KEEP'],'w'))
print(BIN[-22:],workload,*flags[:4],len(cores),'ok' if rep['passed'] else 'FAILED',f"{time.time()-t0:.0f}s whole {rep['delay']['event']['p50_ms']:.1f}/{rep['delay']['event']['p99_ms']:.0f}")
for v,at,a,b in windows:
        ev=cost.events_by(rep,b.unix_s)-cost.events_by(rep,a.unix_s); secs=b.unix_s-a.unix_s
        us={p:(b.cpu_s[p]-a.cpu_s.get(p,0))*1e6/ev for p in b.cpu_s if p!='executor.knobs'}
        for p in('journal','store','metadata'): us[p]=us.get(p,0)-(b.own['jit'+p]-a.own['jit'+p])*1e6/ev
        of=lambda *n: sum(x for p,x in us.items() if p.startswith(n))
        k=lambda p:(b.wake_ups[p]-a.wake_ups[p])
        w=lambda p:(b.wait[p]-a.wait[p])*1e6/max(1,k(p))
        s=[x for x in rep['timeline'] if at<=x['at_s']<at+win]
        d=[sum(q[i]-p[i] for p,q in zip(a.stat,b.stat))/secs/len(cores) for i in range(8)]
        ns=collections.defaultdict(list)
        for t,n in notes:
            if a.unix_s+.2<t<=b.unix_s:
                for name,x in n.items(): ns[name[2:]]+=x
        q=lambda n,f:sorted(ns[n] or [0])[int(f*(len(ns[n])-1))]
        print(f"{v}@{at} {of(''):.0f}=g{of('worker.guest','native'):.1f} io{of('executor.io'):.1f} a{of('anchor'):.1f} j{of('journal'):.1f} c{of('worker.other'):.0f} t{of('executor.tokio'):.0f} b{of('executor.back','executor.catch'):.0f} s{of('store'):.0f} k{k('worker.guest')/ev:.2f} q{w('worker.guest'):.0f} {st.median(x['p50_ms'] for x in s):.1f}/{st.median(x['p99_ms'] for x in s):.0f} idle{d[3]+d[4]:.0f} st{d[7]:.0f} H{int(b.huge or 0)>>10}"+(f" e{len(ns['commit'])/(secs-.2):.0f} {q('commit',.5)/1e3:.1f}/{q('commit',.99)/1e3:.0f} P{st.mean(ns['pace']):.0f} L{q('load',.5)}/{q('shared',.5)} w{q('wait',.5)}" if ns['pace'] else ''))
