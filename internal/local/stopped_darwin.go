package local

import "golang.org/x/sys/unix"

// stopped reports whether a process has taken a SIGSTOP.
func stopped(pid int) bool {
	const sstop = 4
	info, err := unix.SysctlKinfoProc("kern.proc.pid", pid)
	return err == nil && info.Proc.P_stat == sstop
}
