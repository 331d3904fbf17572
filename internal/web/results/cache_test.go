package results

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAFinalAnswerIsKept(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := cache[int]{fetch: func(_ context.Context, _ key, last int) (int, bool, error) { return last + 1, last == 1, nil }}
		for _, step := range []struct {
			after time.Duration
			want  int
		}{{0, 1}, {freshFor / 2, 1}, {freshFor, 2}, {time.Hour, 2}} {
			time.Sleep(step.after)
			if got, _ := c.get(t.Context(), key{}); got != step.want {
				t.Errorf("after %v more, answer %d, want %d", step.after, got, step.want)
			}
		}
	})
}

// silentUntil is the cache of an office that answers 1 once its outage has ended.
func silentUntil(back time.Time, asked *int) *cache[int] {
	return &cache[int]{fetch: func(ctx context.Context, _ key, _ int) (int, bool, error) {
		if *asked++; time.Now().After(back) {
			return 1, true, nil
		}
		<-ctx.Done()
		return 0, false, ctx.Err()
	}}
}

func TestOnlyTheFirstReaderWaitsForASilentOffice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := silentUntil(time.Now().Add(5*watchFor), new(int))
		var waited time.Duration
		for got := 0; got == 0; time.Sleep(10 * time.Second) {
			asked := time.Now()
			got, _ = c.get(t.Context(), key{})
			waited += time.Since(asked)
		}
		if waited != fetchTimeout {
			t.Errorf("readers waited for %v in all", waited)
		}
	})
}

func TestAnOutageThatHasEndedIsNotShown(t *testing.T) {
	for _, outage := range []time.Duration{10 * time.Second, watchFor, time.Hour} {
		for _, since := range []time.Duration{fetchTimeout + time.Second, 35 * time.Second, time.Hour} {
			synctest.Test(t, func(t *testing.T) {
				back, asked := time.Now().Add(outage), 0
				c := silentUntil(back, &asked)
				_, silence := c.get(t.Context(), key{})
				time.Sleep(time.Until(back) + since)
				synctest.Wait()
				if got, _ := c.get(t.Context(), key{}); silence == nil || got != 1 || asked > int(watchFor/fetchTimeout)+2 {
					t.Errorf("%v after an outage of %v: answer %d, after %d questions", since, outage, got, asked)
				}
			})
		}
	}
}
