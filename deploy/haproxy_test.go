package deploy

import (
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"referendum/api/remote"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/cores"
	"referendum/internal/lab/livetest"
)

// An haproxy runs the shipped settings, with only their addresses changed, and their limit lowered to any machine's.
type haproxy struct {
	settings string
	socket   *os.File
	process  *exec.Cmd
}

func (h *haproxy) start(t *testing.T, program string) {
	h.process = exec.Command(program, "-db", "-f", h.settings)
	h.process.ExtraFiles, h.process.Stderr = []*os.File{h.socket}, t.Output()
	must.Do(h.process.Start())
}

func (h *haproxy) kill() {
	_ = h.process.Process.Kill() // it may have refused its settings, and has then said why
	_ = h.process.Wait()
}

func TestAnOfficeBehindHAProxyStartsSurvivesAPowerCutAndTakesARush(t *testing.T) {
	program, err := exec.LookPath("haproxy")
	if err != nil {
		if program, err = exec.LookPath("/usr/sbin/haproxy"); err != nil {
			t.Skip("there is no HAProxy")
		}
	}
	t.Cleanup(cores.Take())
	var proxies []*haproxy
	f := livetest.StartBehind(t, func(front *net.TCPListener, replica net.Addr) {
		defer front.Close()
		h := &haproxy{settings: filepath.Join(t.TempDir(), "haproxy.cfg"), socket: must.Get(front.File())}
		settings := strings.NewReplacer("bind :7100", "bind fd@3", "127.0.0.1:7101", replica.String(), "maxconn 100000", "maxconn 2000")
		must.Do(os.WriteFile(h.settings, []byte(settings.Replace(string(must.Get(os.ReadFile("haproxy.cfg"))))), 0o600))
		h.start(t, program)
		t.Cleanup(func() {
			h.kill()
			h.socket.Close()
		})
		proxies = append(proxies, h)
	}, federation.DraftReferendum{ID: "rail"})

	const calm, rush = 40, 600
	f.Lodge(calm)
	f.CutPower(livetest.Home, func() {
		for _, h := range proxies {
			h.kill()
			h.start(t, program) // a proxy is back before its replica
		}
	})
	f.Lodge(rush)
	f.CloseVote()

	client := remote.NewClient(f.Manifest, remote.ClientConfig{})
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	if total := must.Get(client.WaitSeal(ctx, f.Manifest.Top, 0)); total.Counts[0] != calm+rush {
		t.Errorf("the total is %v", total.Counts)
	}
}
