package web

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"referendum/api/remote"
	"referendum/internal/officials/monitor"
)

type monitorSite struct {
	site
	root    int
	refresh int
	latest  atomic.Pointer[monitor.Snapshot]
}

// Monitor returns the monitor of an office and all beneath it. Until ctx ends
// it asks their replicas in rounds, with a pause between. Pages show the last
// round, so readers add no load on the offices.
func Monitor(ctx context.Context, client *remote.Client, root int, pause time.Duration) http.Handler {
	s := &monitorSite{site: newSite(client.Manifest(), false), root: root, refresh: max(int(pause/time.Second), 1)}
	go func() {
		_ = monitor.Watch(ctx, remote.AtOnce{Client: client}, root, pause, func(snapshot *monitor.Snapshot) error {
			s.latest.Store(snapshot)
			return nil
		})
	}()
	mux := s.newMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) { s.show(w, r, root) })
	mux.HandleFunc("GET /{office}", func(w http.ResponseWriter, r *http.Request) {
		if office, found := s.m.OfficeIndex(r.PathValue("office")); found && s.m.Covers(root, office) {
			s.show(w, r, office)
		} else {
			s.fail(w, r, http.StatusNotFound, "There is no such office here", "This monitor watches "+s.m.Offices[root].FullName()+" and the offices beneath it.")
		}
	})
	return mux
}

func (s *monitorSite) show(w http.ResponseWriter, r *http.Request, office int) {
	p := page{Title: "Monitor: " + s.m.Offices[office].FullName(), Trail: s.trail(s.root, office), Refresh: 1}
	if snapshot := s.latest.Load(); snapshot != nil {
		p.Data, p.Refresh = snapshot.View(office), s.refresh
	}
	s.render(w, r, "monitor.html", p)
}
