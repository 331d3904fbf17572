package door

import (
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/node/replica"
	"referendum/internal/timing"
)

// serve gives the door the turns that heartbeats would.
func (p *porch) serve(d time.Duration) {
	for range d / timing.DoorLook {
		p.world.Run(timing.DoorLook)
		p.Look()
	}
}

// reportedTrouble returns the length of the trouble in the last report to the leader.
func (p *porch) reportedTrouble() time.Duration {
	notes := p.Outbox.Take(leader)
	if len(notes) == 0 {
		return -1
	}
	t := must.Get(ParseTrouble(notes[len(notes)-1].Body, p.Now()))
	return t.Ended - t.Began
}

func TestADoorReportsTheTimeThatItLost(t *testing.T) {
	elect := func(p *porch) {
		p.Follow(replica.NoLeader, 2)
		p.serve(time.Second)
		p.Follow(leader, 2)
	}
	turnAway := func(p *porch) {
		p.lastTrouble = p.Now() + timing.DoorLook
		p.serve(timing.DoorLook)
	}
	for name, c := range map[string]struct {
		fault func(*porch)
		want  time.Duration
	}{
		"none":                               {func(*porch) {}, -1},
		"a pause":                            {func(p *porch) { p.world.Run(7 * time.Second); p.Look() }, 7*time.Second + timing.Unnoticed},
		"a leader that is killed":            {func(p *porch) { p.LinkDown(leader); elect(p) }, time.Second},
		"one that falls silent":              {elect, timing.Unnoticed + time.Second},
		"a pause, and then a quick failover": {func(p *porch) { p.world.Run(7 * time.Second); p.Look(); p.LinkDown(leader); elect(p) }, 7*time.Second + timing.Unnoticed},
		"two overloads in a row":             {func(p *porch) { turnAway(p); p.serve(time.Second); turnAway(p) }, time.Second + 2*timing.DoorLook},
		"two that are far apart":             {func(p *porch) { turnAway(p); p.serve(time.Minute); turnAway(p) }, timing.DoorLook},
	} {
		p := porchOf(t, 0, 0)
		if p.Follow(leader, 1); p.reportedTrouble() != time.Hour {
			t.Fatal("a new process does not report that it may have been down since the opening")
		}
		p.serve(time.Minute)
		p.Outbox.Take(leader)
		c.fault(p)
		p.serve(time.Second)
		if got := p.reportedTrouble(); got != c.want {
			t.Errorf("%s: it reports %v, want %v", name, got, c.want)
		}
	}
}

func FuzzParseTrouble(f *testing.F) {
	f.Add(Trouble{-time.Minute, 0}.Encode(time.Second))
	f.Fuzz(func(t *testing.T, b []byte) {
		if got, err := ParseTrouble(b, time.Hour); err == nil && (got.Began > got.Ended || got.Ended > time.Hour) {
			t.Errorf("%x is %+v", b, got)
		}
	})
}
