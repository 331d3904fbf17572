package simulation_test

import (
	"testing"
	"time"

	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/voter"
)

var outages = map[string]func(*world.Machine) (mend func()){
	"pause":   (*world.Machine).Pause,
	"isolate": (*world.Machine).Isolate,
	"kill": func(m *world.Machine) func() {
		m.Kill()
		return m.Start
	},
}

// By the time that an office is back, others have published their counts. A
// ballot cast meanwhile must not get into its log ahead of the close.
func TestOutageDoesNotPutOffTheClose(t *testing.T) {
	t.Parallel()
	const closes, outage = 15 * time.Second, 6 * time.Second
	for name, fault := range outages {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(4) {
				s := newTown(t, seed, 40, closes)
				voters := addHonest(s, 40, time.Second, 2*time.Second)
				castLater(s, voters[:20]...)
				for _, v := range voters[:20] {
					v.Watch = func(v *simulation.Voter, p voter.Progress) {
						// It keeps its token until after the close.
						if p.Stage == voter.Issued && s.Now() < closes {
							v.Returns = closes + s.Between(0, outage) - s.Now()
							v.Vanish()
						}
					}
				}
				for i, m := range s.Offices[leaf] {
					// The leader goes first, so that old messages wait for it.
					s.After(closes-2*time.Second+time.Duration(min(i, 1)*600)*time.Millisecond, func() {
						s.After(closes+outage*2/3-s.Now(), fault(m))
					})
				}
				expectSaved(t, s, voters[20:])
				if late := saved(s) - 20; late > 0 {
					t.Errorf("seed %d: %d ballots that were cast after the close are counted", seed, late)
				}
			}
		})
	}
}

// The office goes as it tells the outcome, so the relay keeps trying the bundle until after the close.
func TestOutageDoesNotLetABundleInAfterTheClose(t *testing.T) {
	t.Parallel()
	const closes, back = 15 * time.Second, 19 * time.Second
	for name, fault := range outages {
		t.Run(name, func(t *testing.T) {
			s := newTown(t, 1, 40, closes)
			voters := addHonest(s, 40, time.Second, 2*time.Second)
			told := false
			s.Tap(func(e world.Event) {
				told = told || e.Kind == world.Sent && e.Message == host.KindToRelay && e.Body[0] == byte(protocol.TopicOutcome)
			})
			s.RunUntil(closes, func() bool { return told })
			for _, m := range s.Offices[leaf] {
				s.After(back-s.Now(), fault(m))
			}
			expectSaved(t, s, nil)
			for _, v := range voters {
				expectRefusal(t, v, 0, protocol.Closed)
			}
		})
	}
}
