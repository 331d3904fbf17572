package main

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const watchFile = "watch.jsonl"

// answer is one line of watch.jsonl: what one replica said in public.
type answer struct {
	Version int
	At      time.Time // when the answer had come
	Server  server
	// Referendum is -1 for the status and the metrics.
	Referendum int
	What       string
	Status     int
	Body       []byte
}

// probes are paths under a referendum that must show nothing before the close.
var probes = []string{
	"checkpoint", "tile/entries/000", "tile/entries/000.p/2", "tile/0/000.p/2",
	"proofs/" + strings.Repeat("0", 64) + "/" + strings.Repeat("0", 64),
}

// questions lists what one replica is asked in a round. The probes take turns.
func (m *manifest) questions(s server, round int) []answer {
	list := []answer{{Referendum: -1, What: "/v1/status"}}
	if round%10 == 0 {
		list = append(list, answer{Referendum: -1, What: "/metrics"})
	}
	for _, q := range m.held(s[0]) {
		other := "slots"
		if m.offices[s[0]].municipal() {
			other = probes[round%len(probes)]
		}
		list = append(list, answer{Referendum: q, What: "seal"}, answer{Referendum: q, What: other})
	}
	return list
}

// watch asks every replica again and again until ctx ends, and writes each
// answer that differs from the last one to that question.
func watch(ctx context.Context, m *manifest, every time.Duration, out io.Writer) error {
	c, lines := newClient(ctx, m, 2*time.Second), json.NewEncoder(out)
	var mu sync.Mutex
	var watchers errgroup.Group
	for s := range c.http {
		watchers.Go(func() error {
			return c.poll(s, every, func(a answer) error {
				mu.Lock()
				defer mu.Unlock()
				return lines.Encode(a)
			})
		})
	}
	return watchers.Wait()
}

func (c *client) poll(s server, every time.Duration, write func(answer) error) error {
	last := map[string]string{}
	for round := 0; c.ctx.Err() == nil; round++ {
		for _, a := range c.m.questions(s, round) {
			path := a.What
			if a.Referendum >= 0 {
				path = "/v1/" + c.m.path(a.Referendum, a.What)
			}
			var err error
			if a.Status, a.Body, err = c.ask(s, path, nil); err != nil {
				break
			}
			a.Version, a.At, a.Server = 1, time.Now(), s
			if said := http.StatusText(a.Status) + string(a.Body); said != last[path] {
				last[path] = said
				if err := write(a); err != nil {
					return err
				}
			}
		}
		select {
		case <-c.ctx.Done():
		case <-time.After(every):
		}
	}
	return nil
}
