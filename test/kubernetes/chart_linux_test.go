package kubernetes

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"go.yaml.in/yaml/v3"

	"tidewell.dev/homeport/test/harness"
)

// object has the fields of a rendered object that the tests act on.
type object struct {
	Kind     string
	Metadata struct{ Name string }
	Data     map[string]string
	Spec     struct {
		Replicas    int
		ServiceName string `yaml:"serviceName"`
		Template    struct{ Spec podSpec }

		UpdateStrategy struct{ Type string } `yaml:"updateStrategy"`
		MaxUnavailable int                   `yaml:"maxUnavailable"`
	}
}

type podSpec struct {
	Sidecars   []container `yaml:"initContainers"`
	Containers []container
	Volumes    []volume
}

type container struct {
	Command, Args []string
	Env           []struct {
		Name      string
		ValueFrom map[string]map[string]string `yaml:"valueFrom"`
	}
	Mounts []struct {
		Name string
		Path string `yaml:"mountPath"`
	} `yaml:"volumeMounts"`
	Probe struct {
		Get struct{ Scheme, Port, Path string } `yaml:"httpGet"`
	} `yaml:"readinessProbe"`
	Started struct {
		Exec struct{ Command []string }
	} `yaml:"startupProbe"`
}

type volume struct {
	Name      string
	HostPath  struct{ Path string } `yaml:"hostPath"`
	Projected struct{ Sources []map[string]projection }
}

type projection struct {
	Name     string
	Optional bool
	Items    []struct{ Key, Path string }
}

var helmPath = sync.OnceValues(exec.Command("go", "tool", "-modfile=../../tools/helm/go.mod", "-n", "helm").Output)

func template(t *testing.T, settings ...string) ([]byte, error) {
	helm, err := helmPath()
	must(t, err)
	chart := t.TempDir() // By reading the chart itself, the test tells go test that its result depends on it.
	must(t, os.CopyFS(chart, os.DirFS("../../deploy/helm/homeport")))
	command := exec.Command(string(bytes.TrimSpace(helm)), "template", chart,
		"--values=testdata/values.yaml", "--set="+strings.Join(settings, ","))
	var complaint strings.Builder
	command.Stderr = &complaint
	output, err := command.Output()
	if err != nil {
		return nil, errors.Join(err, errors.New(string(output)+complaint.String()))
	}
	return output, nil
}

func render(t *testing.T, settings ...string) (objects []object) {
	t.Helper()
	rendered, err := template(t, settings...)
	must(t, err)
	decoder := yaml.NewDecoder(bytes.NewReader(rendered))
	for {
		var o object
		err := decoder.Decode(&o)
		if errors.Is(err, io.EOF) {
			return objects
		}
		must(t, err)
		objects = append(objects, o)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestTheChartNamesAWrongValue(t *testing.T) {
	for setting, named := range map[string]string{
		"site=north":                    "site",
		"site=east,image=":              "image",
		"site=east,nodes.count=2":       "count",
		"site=east,nodes.replicas=6":    "replicas",
		"site=east,domains.west=":       "west",
		"site=witness,domains.witness=": "domains.witness",
	} {
		if _, err := template(t, setting); err == nil || !strings.Contains(err.Error(), named) {
			t.Errorf("%s gave: %v", setting, err)
		}
	}
}

func TestTheChartRunsOnTwoSites(t *testing.T) {
	rendered, err := template(t, "site=west", "domains.witness=")
	must(t, err)
	if bytes.Contains(rendered, []byte("--witness")) || !bytes.Contains(rendered, []byte("--far=east-0.east.")) {
		t.Errorf("West must know of East, and of no witness:\n%s", rendered)
	}
}

// A StatefulSet's own rolling update goes by no budget.
func TestOnlyTheDisruptionBudgetLetsANodeBeReplaced(t *testing.T) {
	kinds := map[string]object{}
	for _, o := range render(t, "site=east") {
		if o.Metadata.Name == "east" {
			kinds[o.Kind] = o
		}
	}
	strategy, budget := kinds["StatefulSet"].Spec.UpdateStrategy.Type, kinds["PodDisruptionBudget"].Spec.MaxUnavailable
	if strategy != "OnDelete" || budget != 1 {
		t.Errorf("the update strategy is %q, and %d pods may be unavailable", strategy, budget)
	}
}

// Kubernetes fills that field in for a rolling update, and refuses it beside any other strategy.
func TestAnUpgradeRemovesTheSettingsOfARollingUpdate(t *testing.T) {
	rendered, err := template(t, "site=east")
	must(t, err)
	if !bytes.Contains(rendered, []byte("rollingUpdate: null")) {
		t.Errorf("the chart leaves them:\n%s", rendered)
	}
}

// A kubelet updates no file of a volume while a secret that it requires is missing.
func TestNoPodRequiresAnotherNodesSecret(t *testing.T) {
	optional := 0
	for _, o := range render(t, "site=east", "nodes.count=6") {
		for _, v := range o.Spec.Template.Spec.Volumes {
			for _, source := range v.Projected.Sources {
				if secret := source["secret"]; strings.HasPrefix(secret.Name, "homeport-east-") && secret.Optional {
					optional++
				}
			}
		}
	}
	if optional != 6 {
		t.Errorf("%d of the 6 nodes' secrets are optional", optional)
	}
}

func TestTheChartRunsOneArchiveIfItIsGivenAVolume(t *testing.T) {
	isArchive := func(o object) bool { return o.Kind == "Deployment" && o.Metadata.Name == "archive" }
	if slices.ContainsFunc(render(t, "site=witness"), isArchive) {
		t.Error("there is an archive with nowhere to keep it")
	}
	objects := render(t, "site=witness", "archive.claim=bucket", "archive.keep=36h")
	archive := objects[slices.IndexFunc(objects, isArchive)].Spec
	args := archive.Template.Spec.Containers[0].Args
	if archive.Replicas != 1 || !slices.Contains(args, "--keep=36h") {
		t.Errorf("the archive is %+v", archive)
	}
	// The command gets as far as its cluster's file, which only a pod has.
	if output, _ := harness.Run(t, args...); !strings.Contains(output, "/etc/homeport/cluster.json: no such file") {
		t.Errorf("homeport %v said:\n%s", args, output)
	}
}
