package results

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"referendum/audit"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/server/public/publictest"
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

// slowTowns are offices that take a while to answer, and have one more notice each time.
type slowTowns struct {
	Source
	take  time.Duration
	asked uint64
}

func (s *slowTowns) Notices(ctx context.Context, _ int) map[int]Notices {
	if time.Sleep(s.take); ctx.Err() != nil {
		return nil
	}
	s.asked++
	return map[int]Notices{0: {Count: s.asked}}
}

func TestAReaderDoesNotGetTheNoticesOfAnEarlierVisit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		board := noticeBoard{source: &slowTowns{take: noticesWait / 2}, wait: noticesWait, grace: noticesGrace, towns: map[int]*posting{}}
		for visit := uint64(1); visit < 4; visit++ {
			if counts := board.of(t.Context(), 0, []int{0}).counts; counts[0] != visit {
				t.Errorf("visit %d gets answer %d", visit, counts[0])
			}
			time.Sleep(2 * noticesGrace)
		}
	})
}

func TestAReaderOfAnArchiveWaitsForItsNotices(t *testing.T) {
	dir := t.TempDir()
	must.Get(audit.Download(t.Context(), publictest.Start(t, federationtest.New(federationtest.Flat(30))).Client(), dir, audit.Options{}))
	synctest.Test(t, func(t *testing.T) {
		board := &NewReader(Archived(must.Get(audit.OpenArchive(dir)))).notices
		board.source = &slowTowns{take: time.Minute}
		if counts := board.of(t.Context(), 0, []int{0}).counts; counts[0] != 1 {
			t.Errorf("the notices are %v", counts)
		}
		time.Sleep(time.Hour) // so that nothing is being read any more
	})
}
