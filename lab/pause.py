import json,os,signal,random,time,sys,threading
d=json.load(open(sys.argv[1])); end=time.time()+float(sys.argv[2]); time.sleep(float(sys.argv[3]))
def run(pid):
    try:
      while time.time()<end:
        time.sleep(random.expovariate(1/0.3)); os.kill(pid,signal.SIGSTOP)
        time.sleep(min(random.lognormvariate(-4.4,1),0.2)); os.kill(pid,signal.SIGCONT)
    except ProcessLookupError: pass
for r in d['regions'].values():
    for n in r: threading.Thread(target=run,args=(n['pid'],)).start()
