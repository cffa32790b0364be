"""Says what a node did in the 50 ms in which it had slow writes. Arguments: the traces' prefix, and how many episodes."""
import sys,glob,collections
p=sys.argv[1]
T={f.split('.')[-1]:{r[0]:r for r in (list(map(int,l.split())) for l in open(f)) if len(r)==10} for f in glob.glob(p+'.trace.*')}
lo,hi=map(int,open(p+'.span').read().split())
Z=[0]*10
def near(n,t,c,a=1,b=1): return max(T[n].get(u,Z)[c] for u in range(t-a,t+b+1))
arms=[l.split() for l in open(p+'.arms')];by=collections.defaultdict(lambda:collections.defaultdict(lambda:[0,0]))
eps=[];slow=collections.Counter();time=collections.Counter()
for n in T:
    if not any(T[n].get(t,Z)[2] for t in range(lo,hi)): continue
    mates=[m for m in T if m!=n and m[0]==n[0]]
    for t in range(lo,hi):
        r=T[n].get(t,Z)
        if near(n,t,5,2,2): k='gc'
        elif near(n,t,4,1,0)>=6: k='sync'
        elif any(near(m,t,5,1,1) for m in mates): k='mategc'
        elif len({T[n].get(u,r)[8] for u in (t-2,t-1,t,t+1)})>1: k='thr'
        elif r[7]: k='compact'
        elif r[6]: k='save'
        else: k='none'
        arm=by[[a for u,a in arms if int(u)<=t][-1]];arm[k][0]+=r[1];arm[k][1]+=1
        slow[k]+=r[1];time[k]+=1;slow['all']+=r[1];time['all']+=1
        if r[1]: eps.append((r[2],r[1],f"{n[0]}{(t-lo)/20:.2f} n{r[1]} w{r[2]} t{near(n,t,3,1,0)} s{near(n,t,4,1,0)} ms{max(near(m,t,4,1,0) for m in mates)} p{r[8]}/{''.join(str(T[m].get(t,Z)[8]) for m in mates)} f{r[9]} S{sum(T[m].get(t,Z)[6] for m in T)}C{sum(T[m].get(t,Z)[7] for m in T)} {k}",n,t))
print(' '.join(f"{k}:{slow[k]}/{time[k]}" for k in time))
for a in by: print(a,' '.join(f'{k}:{v[0]}/{v[1]}' for k,v in sorted(by[a].items())))
seen=[]
for e in sorted(eps,reverse=True):
    if len(seen)<int(sys.argv[2]) and not any(n==e[3] and abs(t-e[4])<4 for n,t in seen): seen.append(e[3:]);print(e[2])
