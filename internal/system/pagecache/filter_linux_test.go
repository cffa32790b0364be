package pagecache

import (
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The list of calls that a unit allows is as old as the machine's systemd, and that of Debian 12 ends before cachestat.
func TestColdReadsWorkUnderEachUnitsFilter(t *testing.T) {
	const variable = "HOMEPORT_TEST_UNIT"
	if unit := os.Getenv(variable); unit != "" {
		refuseNewCalls(t, unit)
		TestGatheredReadsGetTheirOwnBytesOrPassTheEnd(t)
		return
	}
	for _, unit := range []string{"node", "gateway", "witness"} {
		run := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		run.Env = append(os.Environ(), variable+"="+unit)
		if output, err := run.CombinedOutput(); err != nil {
			t.Errorf("under the unit of a %s: %v\n%s", unit, err, output)
		}
	}
}

// refuseNewCalls treats cachestat and all later calls as a unit does those that it does not allow.
func refuseNewCalls(t *testing.T, unit string) {
	text, err := os.ReadFile("../../../deploy/systemd/homeport-" + unit + ".service")
	if err != nil {
		t.Fatal(err)
	}
	refusal := uint32(unix.SECCOMP_RET_KILL_PROCESS)
	if strings.Contains(string(text), "\nSystemCallErrorNumber=ENOSYS\n") {
		refusal = unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS)
	}
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the call's number
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: unix.SYS_CACHESTAT, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: refusal},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		t.Fatal(err)
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	_, _, errno := unix.Syscall(unix.SYS_SECCOMP,
		unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC, uintptr(unsafe.Pointer(program)))
	if errno != 0 {
		t.Fatal(errno)
	}
}
