package monitor

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"referendum/internal/base/figure"
	"referendum/internal/base/pause"
	"referendum/internal/web/static"
)

// A Page is what the last comparison found of a served voting page.
type Page struct {
	Address string    `json:"address"`
	At      time.Time `json:"at"`
	State   PageState `json:"state"`
	Problem string    `json:"problem,omitempty"`
}

// A PageState says how a served page compares with the monitor's own build.
type PageState string

// The states of a page.
const (
	PageTrue        PageState = "true"
	PageDiffers     PageState = "differs"
	PageUnreachable PageState = "unreachable"
)

// A PageWatch has the latest finding about one page.
type PageWatch struct{ latest atomic.Pointer[Page] }

// WatchPage compares a page once before it returns, and then again after each pause until ctx ends.
func WatchPage(ctx context.Context, address string, between time.Duration, compare func(context.Context) error) *PageWatch {
	w := new(PageWatch)
	look := func() {
		found := Page{Address: address, At: time.Now().UTC(), State: PageTrue}
		if err := compare(ctx); errors.Is(err, static.ErrDiffers) {
			found.State, found.Problem = PageDiffers, err.Error()
		} else if err != nil {
			found.State, found.Problem = PageUnreachable, err.Error()
		}
		w.latest.Store(&found)
	}
	look()
	go func() {
		for pause.For(ctx, between) == nil {
			look()
		}
	}()
	return w
}

// WithPages returns a copy of the snapshot that also has what is known of some pages.
func (s *Snapshot) WithPages(watches []*PageWatch) *Snapshot {
	with := *s
	with.pages = each(watches, func(w *PageWatch) Page { return *w.latest.Load() })
	return &with
}

func (v *Verdict) judgePages(pages []Page) {
	for _, p := range pages {
		switch p.State {
		case PageDiffers:
			v.warn("The voting page at %s is not the true one, and may change votes: %s", p.Address, p.Problem)
		case PageUnreachable:
			v.warn("The voting page at %s could not be checked: %s", p.Address, p.Problem)
		case PageTrue:
			v.Lines = append(v.Lines, figure.Sentence{Words: "The voting page at " + p.Address + " was the true one on", At: p.At})
		}
	}
}

// pageSteps gives the step to the office from which the monitor looks, since no office serves the page.
func pageSteps(top *Office, pages []Page) (steps []Step) {
	for _, p := range pages {
		if p.State != PageTrue {
			do := "Tell the operator of " + p.Address + " at once. If that page is not simply down, or of another release or other texts than this monitor's, have it switched off, and ask voters to check their votes"
			steps = append(steps, Step{Do: do, For: figure.FirstOf([]*Office{top})})
		}
	}
	return steps
}
