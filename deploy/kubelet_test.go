//go:build linux && kubernetes

package deploy_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"prearm/internal/cli/clitest"
)

// A kubelet stands in for those of all the machines. It runs each pod's command as a process, with a folder
// for each volume, and tells Kubernetes what its readiness probe says. A pod listens on its service's address,
// since nothing here forwards packets.
type kubelet struct {
	t       *testing.T
	dir     string // has a folder for each node, in which a file named "off" keeps its machine down
	program string
	proxy   string
	client  *http.Client

	mu                sync.Mutex
	ready             map[string]bool
	evicted, together int
}

type pod struct {
	Metadata struct {
		Name, UID, DeletionTimestamp string
	}
	Spec struct {
		NodeName   string
		Containers []struct {
			Args  []string
			Env   []struct{ Name, Value string }
			Ports []struct {
				Name          string
				ContainerPort int
			}
			VolumeMounts   []struct{ Name, MountPath string }
			ReadinessProbe struct {
				HTTPGet struct{ Path, Port, Scheme string }
			}
		}
		Volumes []struct {
			Name     string
			Secret   struct{ SecretName string }
			EmptyDir struct{ Medium string }
		}
		ServiceName string `json:"subdomain"`
	}
}

// memory is the folder that stands for the pod's volume in memory.
func (p pod) memory() string { return filepath.Join("/dev/shm", p.Metadata.UID) }

func startKubelet(t *testing.T, dir string) *kubelet {
	said := bufio.NewScanner(clitest.Start(t, "kubectl", "proxy", "--port", "0"))
	said.Scan()
	k := &kubelet{
		t: t, dir: dir, program: clitest.Program(t), ready: map[string]bool{},
		proxy: "http://" + strings.TrimPrefix(said.Text(), "Starting to serve on ") + "/api/v1/namespaces/default/",
		// A real kubelet does not check a probe's certificate either.
		client: &http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}},
	}
	var pods sync.WaitGroup
	t.Cleanup(pods.Wait)
	pods.Go(func() {
		seen := map[string]bool{}
		for k.tick() {
			var list struct{ Items []pod }
			k.call("GET", "pods", "", &list)
			for _, p := range list.Items {
				if p.Spec.NodeName != "" && !seen[p.Metadata.UID] {
					seen[p.Metadata.UID] = true
					pods.Go(func() { k.play(p) })
				}
			}
		}
	})
	return k
}

// evictions counts the pods that were told to stop, and those of them that were told while another was not ready.
func (k *kubelet) evictions() (all, together int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.evicted, k.together
}

// tick waits a moment, and reports whether the test goes on.
func (k *kubelet) tick() bool {
	time.Sleep(200 * time.Millisecond)
	return k.t.Context().Err() == nil
}

// call reports whether the API server did as it was asked.
func (k *kubelet) call(method, path, body string, answer any) bool {
	request, _ := http.NewRequestWithContext(k.t.Context(), method, k.proxy+path, strings.NewReader(body)) // its parts are sound
	if method == "PATCH" {
		request.Header.Set("Content-Type", "application/strategic-merge-patch+json")
	}
	response, err := k.client.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK && (answer == nil || json.NewDecoder(response.Body).Decode(answer) == nil)
}

// play is the life of one pod.
func (k *kubelet) play(p pod) {
	name, home := p.Metadata.Name, filepath.Join(k.dir, p.Metadata.Name)
	var service struct{ Spec struct{ ClusterIP string } }
	for !k.call("GET", "services/"+p.Spec.ServiceName, "", &service) && k.tick() {
	}
	ip := service.Spec.ClusterIP
	args, env := k.mount(p, home, ip)
	defer func() { k.must(os.RemoveAll(p.memory())) }()

	var stop func()
	for ready := false; k.tick(); {
		var now pod
		if k.call("GET", "pods/"+name, "", &now) && now.Metadata.DeletionTimestamp != "" {
			k.noteEviction(name)
			break
		}
		switch _, err := os.Stat(filepath.Join(home, "off")); {
		case err == nil && stop != nil:
			stop()
			stop = nil
		case err != nil && stop == nil:
			stop = k.start(home, args, env)
		}
		if ready != (stop != nil && k.probe(p, ip)) {
			ready = !ready
			k.report(name, ready)
		}
	}
	if stop != nil {
		stop()
	}
	k.call("DELETE", "pods/"+name+"?gracePeriodSeconds=0", "", nil)
}

// mount makes the pod's volumes, waits for its secret as the first container would, and returns the node's arguments and environment.
func (k *kubelet) mount(p pod, home, ip string) (args, env []string) {
	node := p.Spec.Containers[0]
	swaps := []string{"$(POD_IP)", ip}
	folders := map[string]string{}
	for _, volume := range p.Spec.Volumes {
		folders[volume.Name] = filepath.Join(home, volume.Name)
		if volume.EmptyDir.Medium == "Memory" {
			folders[volume.Name] = p.memory()
		}
		k.must(os.MkdirAll(folders[volume.Name], 0o700))
	}
	for _, mount := range node.VolumeMounts {
		swaps = append(swaps, mount.MountPath, folders[mount.Name])
	}
	k.call("PATCH", "pods/"+p.Metadata.Name+"/status", `{"status": {"initContainerStatuses": [{"name": "install", "state": {"running": {}}}]}}`, nil)
	for _, volume := range p.Spec.Volumes {
		var secret struct{ Data map[string][]byte }
		for volume.Secret.SecretName != "" && !k.call("GET", "secrets/"+volume.Secret.SecretName, "", &secret) && k.tick() {
		}
		for file, text := range secret.Data {
			k.must(os.WriteFile(filepath.Join(folders[volume.Name], file), text, 0o640))
		}
	}
	here := strings.NewReplacer(swaps...).Replace
	for _, arg := range node.Args {
		args = append(args, here(arg))
	}
	for _, variable := range node.Env {
		env = append(env, variable.Name+"="+here(variable.Value))
	}
	return args, env
}

func (k *kubelet) start(home string, args, env []string) (stop func()) {
	log, err := os.OpenFile(filepath.Join(home, "log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	k.must(err)
	ctx, cancel := context.WithCancel(k.t.Context())
	cmd := exec.CommandContext(ctx, k.program, args...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.Env, cmd.Stderr, cmd.WaitDelay = append(os.Environ(), env...), log, time.Minute
	k.must(cmd.Start())
	return func() {
		cancel()
		_, _ = cmd.Wait(), log.Close() // it was told to stop
		if k.t.Failed() {
			k.t.Log(endOf(log.Name()))
		}
	}
}

func (k *kubelet) probe(p pod, ip string) bool {
	node := p.Spec.Containers[0]
	get := node.ReadinessProbe.HTTPGet
	for _, port := range node.Ports {
		if port.Name != get.Port {
			continue
		}
		if response, err := k.client.Get(fmt.Sprintf("%s://%s:%d%s", get.Scheme, ip, port.ContainerPort, get.Path)); err == nil {
			defer response.Body.Close()
			return response.StatusCode == http.StatusOK
		}
	}
	return false
}

func (k *kubelet) report(name string, ready bool) {
	k.mu.Lock()
	k.ready[name] = ready
	k.mu.Unlock()
	condition := map[bool]string{true: "True", false: "False"}[ready]
	for !k.call("PATCH", "pods/"+name+"/status", `{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "`+condition+`"}]}}`, nil) && k.tick() {
	}
}

func (k *kubelet) noteEviction(name string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.evicted++
	for other, ready := range k.ready {
		if other != name && !ready {
			k.together++
			break
		}
	}
	k.ready[name] = false
}

// must is check, for other goroutines than the test's own.
func (k *kubelet) must(err error) {
	if err != nil {
		k.t.Error(err)
	}
}
