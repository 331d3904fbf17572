from ops import *
import random, concurrent.futures as cf
E=os.environ.get
T="ABCV"; O="ABC"; QS={"q1":"LV","q2":"LV","qa":"A","qb":"B","qv":"V"}; box=dict(A="A",B="B",C="C",V="A")
class Vote(Vote):
    def desk(s,t): return ["--office",box[t],"--poll-book",f"{t}/voters/pollbook.csv"]
    def roll(s,o): return [w for t in T if box[t]==o for w in("--roll",f"{t}/voters/roll")]
    def enrol(s):
        super().enrol(); open("tree.csv","a").write("V,LV,Village\n"); open("residents.csv","a").write("".join(f"V-{i},Person {i} of V,V\n" for i in range(60)))
        s.run("roll","import","residents.csv","--office","V","--reserve",200,"--out","V/voters"); shutil.copy("V/voters/roll","rolls/V")
        for name in "letters","reserve":
            for row in csv.DictReader(open(f"V/voters/{name}.csv",encoding="utf-8-sig")): s.codes[row["id"] if name=="letters" else f"V-{row['id']}"]=row["credential"]
    def run(s,*a,**k):
        if a[:2]==("manifest","freeze"): t=open("plan.toml").read(); open("plan.toml","w").write(t.replace("online_percent = 100\n",f'online_percent = 100\ncount_with.V = "{box["V"]}"\n'))
        return super().run(*a,**k)
def main(binary, folder, control):
    seed=int(E("SEED")); VOTES=int(E("VOTES",3)); town = dict(parent="LV", size=60, reserve=200)
    f = Vote(binary, folder, {"LV": {}, **{t:town for t in O}}); f.driver(); bad=[]
    timed=E("TIMED")
    def plan(last):
        if timed and last: return {"q1":dict(district="LV",opens=3,closes=22),"q2":dict(district="LV",opens=3,closes=30,paper_closes=50),"qa":dict(district="A",opens=3,closes=40,paper_closes=50),"qb":dict(district="B",opens=3,closes=26,paper_closes=36)}
        return {q:dict(district=d,opens=3,closes=900) for q,d in QS.items()}
    f.freeze(plan(VOTES==1), last_call=5, overtime=8)
    class P: pass
    ps=[]
    for t in T:
        for i in range(30,30+int(E("NP",12))):
            p=P(); p.id=f"{t}-{i}"; p.name=f"Person {i} of {t}"; p.at=t; p.log=[]; p.paper=collections.defaultdict(list); p.dead=False; p.rnd=random.Random(f"{seed}{p.id}"); p.limbo=None; ps.append(p)
    lock=threading.Lock(); qs=lambda o:[q for q,d in QS.items() if d in("LV",o)]
    def cmd(p,*a):
        r=f.official(*a,timeout=15); p.log.append(f"v{vote} {time.time()-f.t0:.1f} {' '.join(str(x)[:24] for x in a if not str(x).endswith(('.key','.csv')) and x not in('--key','--poll-book'))} -> {r.returncode} {' '.join(r.said.split())[:330]}"); return r
    def spare(o):
        with lock: nxt[o]+=1; return f"reserve-{nxt[o]}"
    def online(p,o,code,which):
        os.makedirs("wallets",exist_ok=True)
        r=subprocess.run([binary,"vote","--code",code,"--wallet",f"wallets/{vote}-{hashlib.sha1(code.encode()).hexdigest()}","--timeout","12s","--lodge",*[q+"=yes" for q in which]],capture_output=True,text=True,env=dict(os.environ,GOMAXPROCS="1"))
        said=r.stdout+r.stderr; got=re.findall(r"^(q\w)\S*(?: \S+)?: saved",said,re.M)
        for q in got: p.online[q].add((o,code))
        p.log.append(f"v{vote} {time.time()-f.t0:.1f} vote {o} {code[:6]} {which} -> {got} {re.findall(r'^q.{0,70}',said,re.M) or said[-100:]}")
    def paper(p,o):
        r=cmd(p,"cancel",p.id,"--cause","paper",*f.desk(o),*KEYS)
        if r.returncode:
            more=re.findall(r"--referendum (q\w)",r.said)
            if m:=re.search(r"what is open is ([q\w, ]+)",r.said): more=re.findall(r"q\w",m[1])
            if more: r=cmd(p,"cancel",p.id,"--cause","paper",*[w for q in more for w in("--referendum",q)],*f.desk(o),*KEYS)
        for q in re.findall(r"Hand out the paper ballot for (q\w)",r.said): p.paper[q].append((vote,o))
    def scan(p,o,which):
        n=f"l{time.time_ns()}{p.id}.csv"; open(n,"w").write(f"id\n{p.id}\n")
        r=cmd(p,"desk","scan","--list",n,"--tray",n[1:20],*f.desk(o),"--key",f"desk{vote}.key",*[w for q in which for w in("--referendum",q)])
        if m:=re.search(r"votes on paper in ([q\w, ]+)",r.stdout):
            for q in re.findall(r"q\w",m[1]): p.paper[q].append((vote,o))
    def admit(p):
        to,text=p.limbo; s=spare(to); r=cmd(p,"admit",s,"--moved",text,"--id",p.id,"--name",p.name,*f.desk(to),*KEYS)
        if r.returncode==0: p.letters.append((to,f.codes[f"{to}-{s}"])); p.limbo=None; p.books.add(to)
    def sub(p,o): return p.rnd.sample(qs(o),p.rnd.randint(1,len(qs(o))))
    def step(p):
        r=p.rnd; o=p.at if p.at in p.books and r.random()<.85 or not p.books else r.choice(sorted(p.books))
        if not p.books and r.random()<.7:
            s=spare(p.at)
            if cmd(p,"admit",s,"--new","--id",p.id,"--name",p.name,*f.desk(p.at),*KEYS).returncode==0: p.letters.append((p.at,f.codes[f"{p.at}-{s}"])); p.books.add(p.at); p.dead=False
            return
        if p.limbo and r.random()<.9: return admit(p)
        x=r.choice("vote paper scan scan lost other reinstate reinstate move move move".split())
        if x=="vote" and p.letters: o,c=p.letters[-1]; online(p,o,c,sub(p,o)[:1])
        if x=="paper": paper(p,o)
        if x=="scan": scan(p,o,sub(p,o)[:r.choice([1,1,2])])
        if x=="lost":
            s=spare(o)
            if cmd(p,"cancel",p.id,"--cause","lost","--replacement",s,*f.desk(o),*KEYS).returncode==0: p.letters.append((o,f.codes[f"{o}-{s}"]))
        if x=="other" and o==p.at:
            if cmd(p,"cancel",p.id,"--cause","other",*f.desk(o),*KEYS).returncode==0:
                p.dead=True
                if r.random()<.4: x="reinstate"
        if x=="reinstate" and p.dead and cmd(p,"reinstate",p.id,*f.desk(p.at),*KEYS).returncode==0: p.dead=False
        if x=="move" and not p.limbo and (free:=[t for t in T if t not in p.books]):
            to=r.choice(free); c=cmd(p,"cancel",p.id,"--cause","moved","--to",box[to],*f.desk(o),*KEYS)
            if c.returncode==0: p.at=to; p.limbo=(to,re.search(r"--moved (\S+)",c.said)[1])
    def each(fn):
        with cf.ThreadPoolExecutor(36 if timed else 6) as ex: list(ex.map(fn,ps))
    for vote in range(1,VOTES+1):
        f.boot(); f.run("keygen",f"desk{vote}"); nxt=collections.Counter(); books={t:{r["id"] for r in csv.DictReader(open(f"{t}/voters/pollbook.csv",encoding="utf-8-sig"))} for t in T}
        for t in O: f.must("desk","delegate",f"desk{vote}.pub","--office",t,*KEYS,quiet=True)
        for p in ps: p.letters=[(t,c) for t,c in letters(p.id)]; p.online=collections.defaultdict(set); p.books={t for t in T if p.id in books[t]}; p.limbo=None; p.log.append(f"v{vote} starts: at {p.at} dead {p.dead} books {p.books} letters {[t for t,_ in p.letters]}")
        f.at(3.5); shutil.rmtree("wallets",ignore_errors=True); last=vote==VOTES
        for t in T: f.cast(t,0,21,{q:"no" for q in qs(t)},Lodge=True)
        def life(p):
            for _ in range(p.rnd.randint(1,4) if not(timed and last) else 7):
                if timed and last: time.sleep(p.rnd.uniform(0,10))
                step(p)
            if p.limbo: admit(p)
        each(life); print("vote",vote,"ops done",round(time.time()-f.t0),flush=True)
        if last: break
        f.must("withdraw","LV","--reason","x",*KEYS,quiet=True)
        with open("residents.csv","w") as out:
            out.write("id,name,office\n"+"".join(f"{t}-{i},Person {i} of {t},{t}\n" for t in T for i in range(30)))
            for p in ps:
                if p.books: out.write(f"{p.id},{p.name},{p.at if p.at in p.books else sorted(p.books)[0]}\n")
            out.write("".join(f"{t}-{i},Person {i} of {t},{t}\n" for t in T for i in range(50,60)))
        for t in T:
            # each town's own list: its poll book and supplement, as the guide says
            rows=[r for n in("pollbook.csv","pollbook.csv.added") if os.path.exists(f"{t}/voters/{n}") for r in csv.DictReader(open(f"{t}/voters/{n}",encoding="utf-8-sig")) if r["name"]]
            open(f"{t}.csv","w").write("id,name,office\n"+"".join(f"{r['id']},{r['name']},{t}\n" for r in rows))
            r=f.do("roll","import",f"{t}.csv","--office",t,"--reserve",200,"--corrects","manifest","--earlier",f"{t}/voters","--out",f"{t}/next",quiet=True)
            if r.returncode: print(r.said); [print(p.id,*p.log,sep="\n  ") for p in ps if p.id in r.said]; return "import refused"
        f.stop(*f.servers)
        for t in T:
            os.rename(f"{t}/voters",f"{t}/voters{vote}"); os.rename(f"{t}/next",f"{t}/voters"); os.remove(f"rolls/{t}"); shutil.copy(f"{t}/voters/roll",f"rolls/{t}")
            for name in "letters","reserve":
                for row in csv.DictReader(open(f"{t}/voters/{name}.csv",encoding="utf-8-sig")): f.codes[row["id"] if name=="letters" else f"{t}-{row['id']}"]=row["credential"]
        os.rename("manifest",f"manifest{vote}")
        for r in f.servers: os.rename(r,f"{r}.v{vote}")
        if E("HOP"): box["V"]=random.Random(seed+vote).choice("ABC")
        run=f.run; f.run=lambda *a,**k: run(*a,*(["--replaces",f"manifest{vote}"] if a[:2]==("manifest","freeze") else []),**k)
        f.freeze(plan(vote+1==VOTES),last_call=5,overtime=8); f.run=run
    def greedy(p):
        for o in sorted(p.books):
            if p.rnd.random()<.5: paper(p,o)
        for o,c in p.letters: online(p,o,c,qs(o)) ; 
        for o in sorted(p.books): scan(p,o,qs(o)); paper(p,o)
        for o,c in p.letters[-1:]:
            for q in qs(o):
                if not p.paper[q] and not p.online[q] and not p.dead: online(p,o,c,[q])
    before={p.id:{q:len(p.paper[q])+len(p.online[q]) for q in QS} for p in ps}
    if not timed: each(greedy)
    for p in ps:
        n={q:len(p.paper[q])+len(p.online[q]) for q in QS}; why=[]
        if max(n.values())>1: why.append("TWICE")
        if p.dead and n!=before[p.id]: why.append("DEAD VOTES")
        if not timed and not p.dead and min(n[q] for q in("q1","q2"))==0: why.append("NO VOTE")
        if why: bad.append(p.id+str(why)); print(p.id,why,n,dict(p.paper),*p.log,sep="\n  ")
    open("people.txt","w").write("\n".join("\n  ".join([p.id]+p.log) for p in ps))
    if timed:
        f.at(52)
        for q,d in QS.items():
            need(f.seal(d,q,40),"no total "+q); tot=0
            for t in T:
                if q not in qs(t): continue
                L={w:{l.split(",")[0] for l in f.run("list",w,"--referendum",q,*f.desk(t)).stdout.splitlines()[1:]} for w in("paper","voted")}
                mp={p.id for p in ps if any(o==t and v==vote for v,o in p.paper[q])}; mv={p.id for p in ps if any(o==t for o,_ in p.online[q])}; ids={p.id for p in ps}
                for w,m in("paper",mp),("voted",mv):
                    for i in (L[w]&ids)^m:
                        p=next(p for p in ps if p.id==i)
                        if w=="paper" and p.paper[q] and p.paper[q][0][0]<vote: continue
                        bad.append(f"list {w} {q} {t} {i}"); print(bad[-1],i in m,*p.log,sep="\n  ")
                n=int(f.seal(t,q).get("paper",0)); 
                n=len(L["paper"]); r=f.do("return",t,"--referendum",q,"--received",n,*(["--unopened"] if n else ["--count","yes=0","--count","no=0","--blank",0]),*KEYS,quiet=True)
                if r.returncode: print(q,t,r.said); bad.append("return")
        f.do("archive","arch",timeout=None,quiet=True); a=f.do("audit","arch",timeout=None,quiet=True)
        if a.returncode: print(a.said); bad.append("audit")
        j=subprocess.run(["node",E("SOURCE")+"/verifier/recount.js","arch"],capture_output=True,text=True)
        if j.returncode: print(j.stdout[-1500:],j.stderr[-500:]); bad.append("js")
    return " ".join(bad)
def letters(i): return [(t,r["credential"]) for t in T for r in csv.DictReader(open(f"{t}/voters/letters.csv",encoding="utf-8-sig")) if r["id"]==i]
repro(main)
