n=$(cat ../n 2>/dev/null || echo 0); echo $((n+1)) > ../n
run() { echo "== $*"; env "$@" taskset -c 0-19 bin/indexes -only-large bin/homeport; }
case $n in
0) run A=1; run GOGC=off;;
1) run TMPDIR=/dev/shm; run TMPDIR=/dev/shm GOGC=off;;
2) run EXP=1;;
3) run A=1; run HP_STEP=128;;
4) run GOGC=off; run TMPDIR=/dev/shm;;
5) run EXP=1 TMPDIR=/dev/shm; df /tmp /dev/shm | cut -c1-60;;
esac
