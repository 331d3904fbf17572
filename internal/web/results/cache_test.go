package results

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAFinalAnswerIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		asked := 0
		c := cache[int]{fetch: func(context.Context, key) (int, bool, error) {
			asked++
			return asked, asked == 2, nil
		}}
		for _, step := range []struct {
			after time.Duration
			want  int
		}{{0, 1}, {freshFor / 2, 1}, {freshFor, 2}, {time.Hour, 2}} {
			time.Sleep(step.after)
			if got, _ := c.start(key{}).wait(t.Context()); got != step.want {
				t.Errorf("after %v more, answer %d, want %d", step.after, got, step.want)
			}
		}
	})
}

func TestOnlyTheFirstReaderWaitsForASilentOffice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		c := cache[int]{fetch: func(ctx context.Context, _ key) (int, bool, error) {
			if time.Since(start) > 5*silentFor {
				return 1, true, nil
			}
			<-ctx.Done()
			return 0, false, ctx.Err()
		}}
		var waited time.Duration
		for got := 0; got == 0; time.Sleep(10 * time.Second) {
			asked := time.Now()
			got, _ = c.start(key{}).wait(t.Context())
			waited += time.Since(asked)
		}
		if waited != fetchTimeout {
			t.Errorf("readers waited for %v in all", waited)
		}
	})
}
