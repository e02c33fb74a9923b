"""ab.py WORKLOAD CLUSTER_CORES WARM_S WINDOW_S ROUNDS 'knobs|knobs|...' [lab flags]: one cluster whose knobs are switched."""
import json, os, subprocess, sys, time, tempfile, glob, statistics as st, collections, contextlib
from pathlib import Path
W=os.environ['W']; sys.path.insert(0,W)
from benchmarks.cost import __main__ as cost, counters
workload,ncores,warm,win,rounds,variants,*flags=sys.argv[1:]
cores=sorted(os.sched_getaffinity(0))[:int(ncores)]
warm,win,rounds,variants=int(warm),int(win),int(rounds),variants.split('|')
def note(self,pid,part):
    for t in counters.threads(pid):
        name=part
        if part in("executor.other","journal"):
            comm=counters.read(t/"comm").strip()
            name=("executor."+comm.split("-")[0]) if part!="journal" else ("journal.jit" if "Compiler" in comm else "journal")
        elif part=="worker.other" and t.name==str(pid): name="worker.guest"
        if c:=counters.read(t/"schedstat").split(): self.last_seen[name,t]=(int(c[0])/1e9,int(c[2]))
counters.Counters.note_threads=note
with tempfile.TemporaryDirectory(dir=os.environ.get('RUN_DIR',os.environ['TMPDIR'])) as folder:
    folder=Path(folder); knobs=folder/'knobs'
    def put(v): (folder/'k').write_text(v+' trace='+os.environ.get('TRACE','1')); os.rename(folder/'k',knobs)
    put(variants[0])
    total=warm+(win+1)*rounds*len(variants)+2
    native='--native' in flags
    cmd=[os.environ.get('BIN',os.environ['TMPDIR']+'/bin')+'/driftwood-lab','run',f'{W}/workloads/{workload}.json','--json','--no-faults','--duration',str(total),'--cpus',','.join(map(str,cores)),*flags]+([] if native else ['--replicated'])
    t0=time.time()
    lab=subprocess.Popen(cmd,env=os.environ|{'DRIFTWOOD_LAB_DIR':str(folder),'DW_KNOBS':str(knobs)},stdout=open(folder/'report','w'),stderr=open(folder/'log','w'))
    try:
        while 'the clock is running' not in (folder/'log').read_text():
            if lab.poll() is not None: sys.exit((folder/'log').read_text()[-1500:])
            time.sleep(.02)
        began=time.time(); os.sched_setaffinity(0,set(os.sched_getaffinity(0))-set(cores) or cores)
        nodes=[('native',p) for p in counters.children(lab.pid)] if native else [(n['role'],n['pid']) for n in cost.nodes(folder)]
        c=counters.Counters(nodes); windows=[]; at=warm
        def pack(n):
            for role,node in nodes:
                if role=='executor':
                    ws=[w for z in counters.children(node) for w in counters.children(z)]
                    for i,w in enumerate(ws):
                        with contextlib.suppress(OSError): os.sched_setaffinity(w,[cores[-1-i%n]] if n else cores)
        def pin(on):
            for role,node in nodes:
                ws=[w for z in counters.children(node) for w in counters.children(z)] if role=='executor' else []
                for pid in [node,*counters.descendants(node)]:
                    for t in counters.threads(pid):
                        tid=int(t.name); comm=counters.read(t/'comm').strip()
                        to=[cores[0]] if role=='anchor' and tid==pid else [cores[1]] if comm=='io' else [cores[3+ws.index(tid)%(len(cores)-3)]] if tid in ws else cores[2:3] if role=='journal' and 'Compiler' not in comm else cores[3:]
                        with contextlib.suppress(OSError): os.sched_setaffinity(tid,to if on else cores)
        import ctypes,struct
        libc=ctypes.CDLL(None)
        def attr(tid,policy,us,nice=None):
            with contextlib.suppress(OSError):
                libc.syscall(314,tid,struct.pack('IIQiIQQQ',48,policy,1 if us else 0,os.getpriority(0,tid) if nice is None else nice,0,us*1000,0,0),0)
        def sched(k):
            for role,node in nodes:
                ws=[w for z in counters.children(node) for w in counters.children(z)] if role=='executor' else []
                for w in ws: attr(w,0 if 'other' in k else 3,int(k.get('slice',0)),int(k.get('nice',10)))
                for pid in [node,*([] if ws else counters.descendants(node))]:
                    for t in counters.threads(pid):
                        tid=int(t.name); comm=counters.read(t/'comm').strip()
                        if 'Compiler' in comm: attr(tid,5 if 'jit' in k else 0,0)
                        elif comm in('io','io-helper') or role=='anchor' or role=='journal' and comm.startswith(('bookie-io','BookieJ','ForceW')): attr(tid,0,int(k.get('io',0)))
        def idle(): return [int(l.split()[4]) for l in open('/proc/stat') if l.startswith('cpu') and l.split()[0][3:] in map(str,cores)]
        packed=pinned=0
        for r in range(rounds):
            for v in (variants if r%2==0 else variants[::-1]):
                time.sleep(max(0,began+at-time.time())); put(v)
                p=int(dict(x.split('=') for x in v.split() if '=' in x).get('pack',0))
                if p!=packed: pack(p); packed=p
                if any(x in sys.argv[6] for x in('slice','jit','io=','nice')): sched(dict((x+'=').split('=')[:2] for x in v.split()))
                if ('pin' in v)!=pinned: pinned='pin' in v; pin(pinned)
                time.sleep(max(0,began+at+1-time.time())); a=c.read(); i0=idle()
                if os.environ.get('MEANWHILE') and r==0: subprocess.Popen(os.environ['MEANWHILE'],shell=True,env=os.environ|{'N':str(variants.index(v)),'CPUS':','.join(map(str,cores))})
                time.sleep(max(0,began+at+1+win-.1-time.time())); b=c.read(); b.idle=[round(10-(y-x)/10/(b.unix_s-a.unix_s)) for x,y in zip(i0,idle())]; b.load=open("/proc/loadavg").read().split()[3].split("/")[0]
                windows.append((v,at+1,a,b)); at+=win+1
        lab.wait()
    finally: lab.terminate(); lab.wait()
    if not (folder/'report').read_text(): sys.exit((folder/'log').read_text()[-1500:])
    rep=json.loads((folder/'report').read_text())
    notes=[json.loads(l) for f in glob.glob(str(knobs)+'.*') for l in open(f) if l.endswith('\n')]
    if os.environ.get('KEEP'): json.dump([rep,notes],open(os.environ['KEEP'],'w'))
print(workload,flags,'cores',len(cores),'ok' if rep['passed'] else ('FAILED',rep['violations'][:1],rep['unfinished']),f"steal {rep['steal_percent']:.0f}% setup {began-t0:.0f}s whole {rep['delay']['event']['p50_ms']:.1f}/{rep['delay']['event']['p99_ms']:.1f}")
for v in variants:
    print('==',v); ns=collections.defaultdict(list); secs=0
    for _,at,a,b in [w for w in windows if w[0]==v]:
        ev=cost.events_by(rep,b.unix_s)-cost.events_by(rep,a.unix_s)
        us={p:(b.cpu_s[p]-a.cpu_s.get(p,0))*1e6/ev for p in b.cpu_s if p not in('journal.jit','journal.other','executor.knobs')}
        us['journal']=us.get('journal',0)-(b.cpu_s['journal.jit']-a.cpu_s['journal.jit'])*1e6/ev
        of=lambda *n: sum(x for p,x in us.items() if p.startswith(n))
        k=lambda p:(b.wake_ups[p]-a.wake_ups[p])/ev
        s=[x for x in rep['timeline'] if at<=x['at_s']<at+win]
        print(f"  {of(''):.0f} = guest {of('worker.guest','native'):.1f} io {of('executor.io'):.1f} anchor {of('anchor'):.1f} jour {of('journal'):.1f} rest {of('')-of('worker.guest','native','executor.io','anchor','journal'):.0f} | k {k('worker.guest'):.2f} {k('executor.io'):.2f} {k('anchor'):.2f} | {ev/(b.unix_s-a.unix_s)/1e3:.1f}k | p50 {st.median(x['p50_ms'] for x in s):.1f} p99",*[f"{x['p99_ms']:.0f}" for x in s],'| busy',''.join(str(min(9,max(0,x))) for x in b.idle),'run',b.load)
        secs+=b.unix_s-a.unix_s-.2
        for t,n in notes:
            if a.unix_s+.2<t<=b.unix_s:
                for name,x in n.items(): ns[name]+=x
    q=lambda x,f:sorted(x)[int(f*(len(x)-1))]
    if ns: print('    ',*[f"{n[2:]} {len(x)/secs:.0f}/s"+("" if n[0]=='n' else f" {q(x,.5)}/{q(x,.9)}/{q(x,.99)}")+';' for n,x in sorted(ns.items())])
