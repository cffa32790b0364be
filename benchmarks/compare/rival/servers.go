package rival

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"tidewell.dev/homeport/internal/certs"
	"tidewell.dev/homeport/internal/machine"
)

// Certify writes the servers' tls.crt and tls.key in Keys(dir).
func Certify(dir string) error {
	authority, err := certs.OpenAuthority(filepath.Dir(Keys(dir)))
	if err != nil {
		return err
	}
	_, err = authority.Issue(certs.Identity{Cluster: "compare", Site: machine.East, Name: filepath.Base(Keys(dir))})
	return err
}

// Keys returns the folder of that certificate.
func Keys(dir string) string { return filepath.Join(dir, "certs", "server") }

// CPUSeconds returns the CPU time of the processes with these ids and of all their children, past and present.
func CPUSeconds(servers map[string]bool) (cpuSeconds float64) {
	paths, _ := filepath.Glob("/proc/[0-9]*/stat")
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		// After the name come the state, the parent, and from the twelfth field on four times in ticks.
		fields := strings.Fields(string(content[strings.LastIndexByte(string(content), ')')+1:]))
		if len(fields) > 15 && (servers[fields[1]] || servers[filepath.Base(filepath.Dir(path))]) {
			for _, field := range fields[11:15] {
				ticks, _ := strconv.ParseFloat(field, 64)
				cpuSeconds += ticks / 100
			}
		}
	}
	return cpuSeconds
}
