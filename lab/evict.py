import os,sys,glob,random,time
end=time.time()+float(sys.argv[1]); fds=[]
for f in glob.glob('c/data/*/copies/**/*',recursive=True):
    if os.path.isfile(f) and "/log" not in f and os.path.getsize(f)>1<<20: fds.append((os.open(f,os.O_RDONLY),os.path.getsize(f)))
share=float(sys.argv[2]); C=2<<20
chunks=[(fd,o) for fd,s in fds for o in range(0,s,C)]; random.seed(1); random.shuffle(chunks); n=int(len(chunks)*share)
for fd,o in chunks[n:]: os.pread(fd,C,o)
print('ready',len(chunks),flush=True)
while time.time()<end:
    for fd,o in chunks[:n]: os.posix_fadvise(fd,o,C,os.POSIX_FADV_DONTNEED)
    time.sleep(.25)
