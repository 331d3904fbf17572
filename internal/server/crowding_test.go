package server

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"referendum/api"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/transport"
)

// With this many connections, 32 requests may be in hand.
const someConnections = 512

// ask sends a request, and leaves the body of its answer unread until the test ends.
func (r *running) ask(ctx context.Context, method, path string) (status int) {
	request := must.Get(http.NewRequestWithContext(ctx, method, "https://"+r.replica.Address+path, nil))
	response, err := transport.HTTP(r.cluster.Manifest, nil).RoundTrip(request)
	if err != nil {
		return 0
	}
	context.AfterFunc(ctx, func() { _ = response.Body.Close() })
	return response.StatusCode
}

func (r *running) expectQuickAnswers() {
	t := r.cluster.t
	for _, path := range []string{"/healthz", "/livez", api.Prefix + api.StatusName} {
		if a := r.get(path); a.status != http.StatusOK {
			t.Errorf("%s got %v", path, a)
		}
	}
	if status := r.ask(t.Context(), http.MethodPost, api.Prefix+api.OrdersName); status != http.StatusBadRequest {
		t.Errorf("an empty order got %d, and so was not read", status)
	}
}

func TestThoseWhoWaitForASealStarveNobody(t *testing.T) {
	const waiters, room = 96, someConnections / 16
	c := newCluster(t)
	r, answered := c.start(0, someConnections), make(chan int, waiters)
	wait := func() {
		answered <- r.ask(t.Context(), http.MethodGet, api.Prefix+api.ReferendumDir+c.Manifest.Referenda[0].ID+"/seal?wait=30")
	}
	for range waiters {
		go wait()
	}
	lobby, turnedAway := r.host.(*turns).admission.Limits.Lobby, int64(0)
	for range waiters - room/2 {
		status := await(t, answered)
		// On few cores the lobby overflows. Only those whom it has turned away may come again.
		for ; status == 0 && turnedAway < lobby.Refused.Load(); status = await(t, answered) {
			turnedAway++
			go wait()
		}
		if status != http.StatusConflict && status != http.StatusTooManyRequests {
			t.Errorf("one too many got %d", status)
		}
	}
	r.expectQuickAnswers()
	if len(r.events) != 1 {
		t.Errorf("the node was asked for its seal %d times", len(r.events))
	}
}

func TestDownloadsShareADescriptorAndStarveNobody(t *testing.T) {
	var roll string
	r := newClusterOf(t, federationtest.Flat(40)).start(0, someConnections, func(o *Options) { roll = filepath.Join(o.Dir, "roll") })
	must.Do(os.Truncate(roll, 1<<30)) // more than a socket holds
	got := map[int]int{}
	for range 40 {
		got[r.ask(t.Context(), http.MethodGet, api.Prefix+api.RollName)]++
	}
	if fmt.Sprint(got) != "map[200:4 429:36]" {
		t.Errorf("the downloads got %v", got)
	}
	r.expectQuickAnswers()
	open := 0
	for _, descriptor := range must.Get(filepath.Glob("/proc/self/fd/*")) {
		if name, _ := os.Readlink(descriptor); name == roll {
			open++
		}
	}
	if open > 1 {
		t.Errorf("the roll is open %d times", open)
	}
}

func TestTheStatusDoesNotWaitForALongTurn(t *testing.T) {
	r := newCluster(t).start(0, 0)
	turns := r.host.(*turns)
	r.get("/healthz")
	r.turn(func() {
		if a := r.get("/healthz"); a.status != http.StatusOK {
			t.Errorf("during a turn: %v", a)
		}
		turns.snapshot.mu.Lock()
		turns.snapshot.ordered -= statusStuck
		turns.snapshot.mu.Unlock()
		if a := r.get("/healthz"); a.status != http.StatusServiceUnavailable || !strings.Contains(a.body, "stuck") {
			t.Errorf("during a turn that does not end: %v", a)
		}
		if a := r.get("/livez"); a.status != http.StatusOK {
			t.Errorf("a proxy would let no peer through: %v", a)
		}
	})
}
