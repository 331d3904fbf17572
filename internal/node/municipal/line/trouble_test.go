package line

import (
	"testing"
	"time"

	"referendum/internal/node/municipal/door"
	"referendum/internal/timing"
)

func TestAnOfficeIsCalmAWayBackAfterAMajorityOfItsDoors(t *testing.T) {
	office := timing.Office{Replicas: 3}
	span := func(began, ended int) *door.Trouble {
		return &door.Trouble{Began: time.Duration(began) * time.Second, Ended: time.Duration(ended) * time.Second}
	}
	after := func(ended, length int) time.Duration {
		return time.Duration(ended)*time.Second + timing.WayBack(time.Duration(length)*time.Second, office)
	}
	for name, c := range map[string]struct {
		doors []*door.Trouble
		want  time.Duration
	}{
		"one has reported":                 {[]*door.Trouble{span(0, 0), nil, nil}, never},
		"one is in trouble":                {[]*door.Trouble{span(0, 0), span(1, 1), span(10, 90)}, after(1, 0)},
		"all were down":                    {[]*door.Trouble{span(10, 20), span(10, 21), span(10, 50)}, after(21, 11)},
		"two restarted, and one knows why": {[]*door.Trouble{span(0, 30), span(0, 30), span(29, 30)}, after(30, 1)},
	} {
		got := never
		if trouble, known := atDoors(c.doors); known {
			got = trouble.Back(office)
		}
		if got != c.want {
			t.Errorf("%s: calm at %v, want %v", name, got, c.want)
		}
	}
}
