package results

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// quietTowns are offices that have no notices yet.
type quietTowns struct {
	Source
	asked int
}

func (q *quietTowns) Notices(context.Context, int) map[int]Notices {
	q.asked++
	return map[int]Notices{0: {}}
}

func TestReadersOfEveryTownDoNotHaveEachAskedEverySecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const towns, seconds = 200, 100
		source := new(quietTowns)
		board := noticeBoard{source: source, wait: time.Second, towns: map[int]*posting{}}
		for range seconds {
			for town := range towns {
				board.of(t.Context(), 0, []int{town})
				synctest.Wait()
			}
			time.Sleep(time.Second)
		}
		if source.asked <= towns || source.asked > towns+7*seconds {
			t.Errorf("%d towns were asked %d times in %d s", towns, source.asked, seconds)
		}
	})
}
