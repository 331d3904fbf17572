package main

import (
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

// progress shows a bar for one stage of a long job after another. It draws on
// standard error, and only if that is a terminal. The zero value is ready.
type progress struct {
	stage string
	bar   *progressbar.ProgressBar
}

// show moves the bar. A total of zero or less means that it is not known.
func (p *progress) show(stage string, done, total int64) {
	if stage != p.stage {
		p.clear()
		if total <= 0 {
			total = -1
		}
		p.stage = stage
		p.bar = progressbar.NewOptions64(total,
			progressbar.OptionSetDescription(stage),
			progressbar.OptionSetWriter(os.Stderr),
			progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))),
			progressbar.OptionThrottle(100*time.Millisecond),
			progressbar.OptionClearOnFinish(),
		)
	}
	_ = p.bar.Set64(done) // a bar that cannot be drawn is no reason to stop
}

// clear takes the bar off the screen, so that something else can be printed.
func (p *progress) clear() {
	if p.bar != nil {
		_ = p.bar.Finish() // as in show
	}
	*p = progress{}
}
