package rehearsal

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// untilOpen takes a rehearsal's progress, and ends it once voting is open.
type untilOpen struct {
	strings.Builder
	end func()
}

func (u *untilOpen) Write(line []byte) (int, error) {
	if strings.HasPrefix(string(line), "Voting is open") {
		u.end()
	}
	return u.Builder.Write(line)
}

func TestVotingDoesNotOpenWhileTheVotersLackTheirBallots(t *testing.T) {
	o := optionsFor(t, filepath.Join("testdata", "stock.json"))
	ctx, end := context.WithCancel(t.Context())
	defer end()
	progress := &untilOpen{end: end}
	o.Progress, o.stock.time = progress, time.Millisecond
	if err := Run(ctx, o, nil); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	lines := slices.Collect(strings.Lines(progress.String()))
	if len(lines) < 2 || !strings.Contains(lines[1], "Setting up again") {
		t.Errorf("it said:\n%s", progress.String())
	}
}
