package monitor_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"referendum/api"
	"referendum/internal/base/must"
	"referendum/internal/officials/monitor"
	"referendum/internal/web/static"
)

func TestAPageThatTurnsFalseRaisesTheAlarm(t *testing.T) {
	round := newReplicas(func(string, *api.Status) bool { return true }, 2).poll(t, nil)
	synctest.Test(t, func(t *testing.T) {
		findings := make(chan error, 3)
		findings <- nil
		findings <- static.ErrDiffers
		findings <- errors.New("no route")
		watch := monitor.WatchPage(t.Context(), "https://vote.example/", time.Minute, func(context.Context) error { return <-findings })
		for _, want := range []struct {
			state, words string
			alarm        bool
		}{{"true", "was the true one", false}, {"differs", "is not the true one", true}, {"unreachable", "could not be checked: no route", true}} {
			v := round.WithPages([]*monitor.PageWatch{watch}).View(0)
			var line strings.Builder
			must.Do(v.WriteJSON(&line))
			text := wantText(t, v, want.words)
			if v.Verdict.Alarm != want.alarm || strings.Contains(text, "Tell the operator") != want.alarm || !strings.Contains(line.String(), `"state":"`+want.state) {
				t.Errorf("a page that is %s:\n%s%s", want.state, text, &line)
			}
			if len(findings) > 0 {
				time.Sleep(time.Minute)
				synctest.Wait()
			}
		}
	})
}
