import sys,re,subprocess,collections,bisect
out=subprocess.run(['perf','script','-i',sys.argv[1],'-F','cpu,time,event,trace'],capture_output=True,text=True).stdout
woke={};runs=collections.defaultdict(list);cur={};waits=[];n=collections.Counter()
for l in out.splitlines():
    m=re.match(r'\s*\[(\d+)\]\s+([\d.]+):\s+sched:(\w+): (.*)',l)
    if not m: continue
    cpu,t,e,r=int(m[1]),float(m[2]),m[3],m[4]
    if e=='sched_waking':
        x=re.search(r'pid=(\d+)',r) or re.search(r':(\d+) \[',r); woke.setdefault(int(x[1]),t)
    elif e=='sched_switch':
        x=re.match(r'prev_comm=(.*) prev_pid=(\d+) prev_prio=\d+ prev_state=(\S+) ==> next_comm=(.*) next_pid=(\d+)',r) or re.match(r'(.*):(\d+) \[\d+\] (\S+) ==> (.*):(\d+) \[',r)
        if cpu in cur: runs[cpu].append((cur[cpu],t,x[1]))
        cur[cpu]=t
        if x[3].startswith('R'): woke[int(x[2])]=t
        else: woke.pop(int(x[2]),None)
        w=woke.pop(int(x[5]),None)
        if w and x[5]!='0': waits.append((x[4],w,t,cpu)); n[x[4]]+=1
def over(c,a,b):
    rs=runs[c]; i=max(0,bisect.bisect(rs,(a,))-1)
    while i<len(rs) and rs[i][0]<b:
        d=min(b,rs[i][1])-max(a,rs[i][0])
        if d>0: yield rs[i][2],d
        i+=1
for who in ['exe','io','driftwood','bookie-io','BookieJ','ForceW']:
    ws=[w for w in waits if w[0]==who or len(who)>3 and who!='driftwood' and w[0].startswith(who)]
    if not ws: continue
    long=[w for w in ws if w[2]-w[1]>.002]; by=collections.Counter(); idle=0
    for _,a,b,c in long:
        for name,d in over(c,a,b): by[re.sub(r'[/\d]','',name)]+=d
        idle+=any(sum(d for nm,d in over(o,a,b) if nm.startswith('swapper'))>(b-a)/2 for o in runs if o!=c)
    ds=sorted(w[2]-w[1] for w in ws); tot=sum(by.values()) or 1
    print(who,len(ws),f'p50 {ds[len(ds)//2]*1e3:.2f} p99 {ds[int(len(ds)*.99)]*1e3:.2f} max {ds[-1]*1e3:.1f}; >2ms: {len(long)}, another core half idle in {idle};',[(k,round(v/tot*100)) for k,v in by.most_common(6)])
