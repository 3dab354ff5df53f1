//go:build linux && kubernetes

package deploy_test

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

const chart = "helm/prearm"

func TestKubernetesRunsTheGuide(t *testing.T) {
	network, dir := ownNetwork(), t.TempDir()
	startControlPlane(t, network)
	run(t, "kubectl", "label", "namespace", "default", "pod-security.kubernetes.io/enforce=restricted")
	// The machines' zones are not in the nodes' order, so a pod does not land in its own by luck.
	for i, zone := range []string{"south", "west", "east", "west", "south", "east"} {
		addMachine(t, fmt.Sprint("machine-", i), zone)
	}
	kubelet := startKubelet(t, dir)

	here, err := filepath.Abs("..")
	check(t, err)
	check(t, os.Symlink(filepath.Join(here, "deploy"), filepath.Join(dir, "deploy")))
	script := read(t, "testdata/world.bash") + read(t, "testdata/kubernetes.bash") + commands(t, "../docs/guides/kubernetes.md")
	bash(t, dir, strings.NewReplacer("10.0.0.", network, "192.0.2.", network).Replace(script))

	if evicted, together := kubelet.evictions(); evicted != 5 || together > 0 {
		t.Errorf("%d pods were evicted, and %d of them while another node was not ready; want 5 and 0", evicted, together)
	}

	// The guide's nodes have plain addresses. The API server must take names, and separate hosts, as well.
	var values strings.Builder
	values.WriteString("image: prearm\npublic: {annotations: {example.com/hostname: '{{ .host }}'}}\nnodes:\n")
	for _, name := range strings.Fields("p q r s t") {
		fmt.Fprintf(&values, "  - {name: %s, zone: east, mesh: 'prearm-%[1]s:7001', gateway: '[2001:db8::1]:5683', api: '%[1]s.example:8443'}\n", name)
	}
	rendered := run(t, "helm", "template", "named", chart, "--values", write(t, dir, "named.yaml", values.String()))
	run(t, "kubectl", "apply", "--dry-run=server", "--validate=strict", "-f", write(t, dir, "rendered.yaml", rendered))
	if !strings.Contains(rendered, `example.com/hostname: "q.example"`) {
		t.Errorf("no service is annotated with its host:\n%s", rendered)
	}
}

func TestKubernetesChartNamesWhatIsWrongInItsValues(t *testing.T) {
	const sound = `{name: a, zone: east, mesh: "prearm-a:7001", gateway: "a.example:5683", api: "a.example:8443"}`
	for node, want := range map[string]string{
		strings.Replace(sound, "zone: east, ", "", 1):      "give it a zone",
		strings.Replace(sound, "name: a", "name: A_1", 1):  "small letters",
		strings.Replace(sound, "prearm-a", "elsewhere", 1): "its mesh host must be prearm-a",
		strings.Replace(sound, "name: a", "name: n", 1):    "in quotes",
		strings.Replace(sound, "east", "no", 1):            "in quotes",
	} {
		values := write(t, t.TempDir(), "values.yaml", "image: prearm\nnodes: ["+strings.Repeat(sound+",", 4)+node+"]")
		if said, err := exec.CommandContext(t.Context(), "helm", "template", chart, "--values", values).CombinedOutput(); err == nil || !strings.Contains(string(said), want) {
			t.Errorf("for %s, want a refusal with %q:\n%s", node, want, said)
		}
	}
}

func TestKubernetesChartOpensThePortsThatHomesDial(t *testing.T) {
	for _, c := range []struct{ kind, port, want string }{
		{"NodePort", "30443", "nodePort: 30443"},
		{"LoadBalancer", "443", `{name: net.ipv4.ip_unprivileged_port_start, value: "0"}`},
	} {
		node := `{name: a, zone: east, mesh: "prearm-a:7001", gateway: "a.example:30683", api: "a.example:` + c.port + `"},`
		values := write(t, t.TempDir(), "values.yaml", "image: prearm\npublic: {type: "+c.kind+"}\nnodes: ["+strings.Repeat(node, 5)+"]")
		if !strings.Contains(run(t, "helm", "template", chart, "--values", values), c.want) {
			t.Errorf("a %s at port %s lacks %q", c.kind, c.port, c.want)
		}
	}
}

// startControlPlane runs Kubernetes without any machine, and points kubectl and helm at it.
// Services get addresses in the given network.
func startControlPlane(t *testing.T, network string) {
	dir, host := t.TempDir(), network+"250"
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	check(t, err)
	keyFile := write(t, dir, "key.pem", string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})))
	token := rand.Text()
	config := write(t, dir, "config", fmt.Sprintf(`{"apiVersion": "v1", "kind": "Config", "current-context": "test",
		"clusters": [{"name": "test", "cluster": {"server": "https://%s:6443", "insecure-skip-tls-verify": true}}],
		"users": [{"name": "test", "user": {"token": %q}}],
		"contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}]}`, host, token))
	t.Setenv("KUBECONFIG", config)
	t.Setenv("KUBECACHEDIR", filepath.Join(dir, "cache"))

	start := func(name string, args ...string) {
		log, err := os.Create(filepath.Join(dir, name+".log"))
		check(t, err)
		cmd := exec.CommandContext(t.Context(), name, args...)
		cmd.Stdout, cmd.Stderr = log, log
		check(t, cmd.Start())
		t.Cleanup(func() {
			_, _ = cmd.Wait(), log.Close() // it was killed
			if t.Failed() {
				t.Log(endOf(log.Name()))
			}
		})
	}
	etcd := "http://" + host + ":2379"
	start("etcd", "--data-dir", filepath.Join(dir, "etcd"), "--listen-client-urls", etcd, "--advertise-client-urls", etcd, "--listen-peer-urls", "http://"+host+":2380")
	start("kube-apiserver", "--etcd-servers", etcd, "--bind-address", host, "--advertise-address", host, "--endpoint-reconciler-type", "none",
		"--cert-dir", dir, "--token-auth-file", write(t, dir, "tokens", token+",test,test,system:masters\n"),
		"--service-account-issuer", "test", "--service-account-key-file", keyFile, "--service-account-signing-key-file", keyFile,
		"--service-cluster-ip-range", network+"0/24", "--disable-admission-plugins", "TaintNodesByCondition")
	eventually(t, func() error { return exec.CommandContext(t.Context(), "kubectl", "get", "namespace", "default").Run() })
	common := []string{"--kubeconfig", config, "--leader-elect=false", "--secure-port", "0"}
	start("kube-scheduler", common...)
	start("kube-controller-manager", append(common, "--controllers", "statefulset,disruption,serviceaccount,persistentvolume-binder")...)
}

// addMachine adds a machine, and a volume that any pod may claim.
func addMachine(t *testing.T, name, zone string) {
	run(t, "kubectl", "create", "-f", write(t, t.TempDir(), "machine.yaml", fmt.Sprintf(`
apiVersion: v1
kind: Node
metadata: {name: %[1]s, labels: {kubernetes.io/hostname: %[1]s, topology.kubernetes.io/zone: %[2]s}}
status: {allocatable: {cpu: "16", memory: 32Gi, pods: "10"}}
---
apiVersion: v1
kind: PersistentVolume
metadata: {name: %[1]s}
spec: {capacity: {storage: 100Gi}, accessModes: [ReadWriteOnce], hostPath: {path: /%[1]s}}
`, name, zone)))
}

// endOf returns the last lines of a log.
func endOf(path string) string {
	text, _ := os.ReadFile(path) // a missing log is as an empty one
	return path + ":\n" + string(text[max(0, len(text)-1000):])
}
