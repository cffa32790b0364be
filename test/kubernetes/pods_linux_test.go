package kubernetes

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"tidewell.dev/homeport/test/harness"
)

const domain = "homeport.test"

// cluster stands in for the three sites' Kubernetes. Its folder has the machines' own files, the volumes, and one
// folder for each secret and config map.
type cluster struct {
	t    *testing.T
	dir  string
	pods map[string]*pod
	// subnet keeps these addresses apart from those of other tests. Linux gives all of 127.0.0.0/8 to the loopback.
	subnet, lastAddress int
	addresses           sync.Map // by host name
	client              *http.Client
	token               string
}

type pod struct {
	name, host, zone, machine string
	spec                      podSpec
	// These last until the pod stops.
	process  *exec.Cmd
	sidecars []*exec.Cmd
	volumes  map[string]string
}

func newCluster(t *testing.T) *cluster {
	if said, err := exec.Command("bwrap", "--unshare-user", "--ro-bind", "/", "/", "true").CombinedOutput(); err != nil {
		if os.Getenv("HOMEPORT_NEEDS_BUBBLEWRAP") == "" {
			t.Skipf("this needs bubblewrap: %v %s", err, said)
		}
		t.Fatalf("this needs bubblewrap: %v %s", err, said)
	}
	c := &cluster{t: t, subnet: harness.Ports(t) / 1000, dir: harness.Dir(t), pods: map[string]*pod{}}
	t.Cleanup(func() {
		for _, p := range c.pods {
			c.stop(p, syscall.SIGKILL)
			harness.DemandNoCrash(t, c.logPath(p))
		}
	})
	return c
}

func (c *cluster) folder(names ...string) string {
	path := filepath.Join(c.dir, filepath.Join(names...))
	must(c.t, os.MkdirAll(path, 0o700))
	return path
}

func (c *cluster) logPath(p *pod) string { return filepath.Join(c.folder("logs"), p.name+".log") }

// install makes the config maps and the pods of rendered objects, and starts none.
func (c *cluster) install(objects []object) {
	for _, o := range objects {
		for key, content := range o.Data {
			must(c.t, os.WriteFile(filepath.Join(c.folder("configMap", o.Metadata.Name), key), []byte(content), 0o440))
		}
		for i := range o.Spec.Replicas {
			name := fmt.Sprint(o.Metadata.Name, "-", i)
			p := &pod{name: name, machine: "under-" + name, zone: fmt.Sprint("zone-", i), spec: o.Spec.Template.Spec}
			p.host = name + "." + o.Spec.ServiceName + "." + domain
			if o.Kind == "Deployment" {
				p.host = o.Metadata.Name + "." + domain
			}
			c.pods[name] = p
		}
	}
}

// start creates pods, each at a new address.
func (c *cluster) start(pods ...*pod) {
	for _, p := range pods {
		c.lastAddress++
		c.addresses.Store(p.host, fmt.Sprintf("127.%d.0.%d", c.subnet, c.lastAddress))
	}
	// The pods have this very file mounted, so it is rewritten in place, with lines that keep their length.
	var hosts []string
	for host, address := range c.addresses.Range {
		hosts = append(hosts, fmt.Sprintf("%-15s %s\n", address, host))
	}
	file, err := os.OpenFile(filepath.Join(c.dir, "hosts"), os.O_WRONLY|os.O_CREATE, 0o644)
	must(c.t, err)
	defer file.Close()
	_, err = file.WriteString(strings.Join(hosts, ""))
	must(c.t, err)
	for _, p := range pods {
		c.run(p)
	}
}

func (c *cluster) run(p *pod) {
	log, err := os.OpenFile(c.logPath(p), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	must(c.t, err)
	defer log.Close()
	begin := func(process *exec.Cmd) *exec.Cmd {
		process.Stderr = log
		must(c.t, harness.OnCores(c.t, process.Start))
		return process
	}
	p.volumes = map[string]string{}
	for _, sidecar := range p.spec.Sidecars {
		p.sidecars = append(p.sidecars, begin(c.exec(p, sidecar, sidecar.Command...)))
		harness.Eventually(c.t, "the sidecar of "+p.name+" starts", func() error {
			return c.exec(p, sidecar, sidecar.Started.Exec.Command...).Run()
		})
	}
	main := p.spec.Containers[0]
	p.process = begin(c.exec(p, main, append([]string{"/homeport"}, main.Args...)...))
}

// exec gives a command the mounts and the environment of one of a pod's containers. The pods share one network, so each
// listens on its own address alone.
func (c *cluster) exec(p *pod, in container, command ...string) *exec.Cmd {
	var options, expanded []string
	for _, mount := range in.Mounts {
		if p.volumes[mount.Name] == "" {
			p.volumes[mount.Name] = c.volume(p, mount.Name)
		}
		options = append(options, "--bind", p.volumes[mount.Name], mount.Path)
	}
	fields := map[string]string{"metadata.name": p.name, "metadata.labels['topology.kubernetes.io/zone']": p.zone}
	pairs := []string{"0.0.0.0", c.address(p.host)}
	for _, variable := range in.Env {
		value := fields[variable.ValueFrom["fieldRef"]["fieldPath"]]
		pairs = append(pairs, "$("+variable.Name+")", value)
		options = append(options, "--setenv", variable.Name, value)
	}
	for _, argument := range command {
		expanded = append(expanded, strings.NewReplacer(pairs...).Replace(argument))
	}
	return c.container(options, expanded...)
}

// container runs a command as the image's user, on a read-only root with a /dev/shm of its own.
func (c *cluster) container(options []string, command ...string) *exec.Cmd {
	image := strings.Fields("--unshare-user --uid 7100 --die-with-parent --dev /dev --ro-bind /proc /proc " +
		"--ro-bind /usr /usr --ro-bind /lib /lib --ro-bind-try /lib64 /lib64")
	files := []string{
		"--ro-bind", harness.Binary(c.t), "/homeport",
		"--ro-bind", filepath.Join(c.dir, "hosts"), "/etc/hosts",
	}
	return exec.Command("bwrap", slices.Concat(image, files, options, []string{"--remount-ro", "/"}, command)...)
}

// volume returns the folder behind one of a pod's volumes.
func (c *cluster) volume(p *pod, name string) string {
	i := slices.IndexFunc(p.spec.Volumes, func(v volume) bool { return v.Name == name })
	if i < 0 {
		return c.folder("data", p.name, name) // It is claimed, and follows the pod.
	}
	v := p.spec.Volumes[i]
	if v.HostPath.Path != "" {
		return c.folder("machines", p.machine, v.HostPath.Path)
	}
	projected := c.t.TempDir()
	for _, source := range v.Projected.Sources {
		for kind, projection := range source {
			from := filepath.Join(c.dir, kind, projection.Name)
			if len(projection.Items) == 0 {
				must(c.t, os.CopyFS(projected, os.DirFS(from)))
			}
			for _, item := range projection.Items {
				must(c.t, os.MkdirAll(filepath.Join(projected, filepath.Dir(item.Path)), 0o700))
				must(c.t, os.Link(filepath.Join(from, item.Key), filepath.Join(projected, item.Path)))
			}
		}
	}
	return projected
}

// stop sends a signal to a pod's process, which is bubblewrap's one child, and waits for its end.
func (c *cluster) stop(p *pod, signal syscall.Signal) {
	if p.process == nil {
		return
	}
	children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", p.process.Process.Pid))
	id := p.process.Process.Pid
	_, _ = fmt.Sscan(string(children), &id)
	_ = syscall.Kill(id, signal)
	_ = p.process.Wait()
	for _, sidecar := range p.sidecars {
		_ = sidecar.Process.Kill()
		_ = sidecar.Wait()
	}
	p.process, p.sidecars = nil, nil
}

func (c *cluster) address(host string) string {
	address, _ := c.addresses.Load(host)
	return fmt.Sprint(address)
}

func (c *cluster) dial(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, _ := strings.Cut(address, ":")
	return new(net.Dialer).DialContext(ctx, network, c.address(host)+":"+port)
}
