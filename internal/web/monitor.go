package web

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"referendum/api/remote"
	"referendum/internal/base/must"
	"referendum/internal/officials/monitor"
	"referendum/internal/web/results"
	"referendum/internal/web/texts"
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
func Monitor(ctx context.Context, client *remote.Client, root int, pause time.Duration, pages ...*monitor.PageWatch) http.Handler {
	english := map[string]texts.Texts{texts.Original: must.Get(results.ReadTexts(nil))[texts.Original]}
	s := &monitorSite{site: newSite(client.Manifest(), false, english), root: root, refresh: max(int(pause/time.Second), 1)}
	go func() {
		_ = monitor.Watch(ctx, remote.AtOnce{Client: client}, root, pause, func(snapshot *monitor.Snapshot) error {
			s.latest.Store(snapshot.WithPages(pages))
			return nil
		})
	}()
	return s.newMux(map[string]func(reply){"/{$}": func(a reply) { s.show(a, root) }, "/{file}": s.file})
}

func (s *monitorSite) file(a reply) {
	id, asJSON := strings.CutSuffix(a.r.PathValue("file"), ".json")
	office, found := s.m.OfficeIndex(id)
	switch snapshot := s.latest.Load(); {
	case !found || !s.m.Covers(s.root, office):
		a.fail(http.StatusNotFound, "There is no such office here", "This monitor watches "+s.m.Offices[s.root].FullName()+" and the offices beneath it.")
	case !asJSON:
		s.show(a, office)
	case snapshot == nil:
		a.w.Header().Set("Retry-After", "1")
		http.Error(a.w, "the first round of questions has not ended", http.StatusServiceUnavailable)
	default:
		a.sendJSON(snapshot.View(office).WriteJSON)
	}
}

func (s *monitorSite) show(a reply, office int) {
	p := page{Title: "Monitor: " + s.m.Offices[office].FullName(), Trail: s.trail(s.root, office), Refresh: 1}
	if snapshot := s.latest.Load(); snapshot != nil {
		p.Data, p.Refresh = snapshot.View(office), s.refresh
	}
	a.render("monitor.html", p)
}
