package simulation_test

import (
	"testing"
	"time"

	"referendum/internal/simulation"
	"referendum/internal/simulation/world"
	"referendum/voter"
)

// By the time that an office is back, others have published their counts. A
// ballot cast meanwhile must not get into its log ahead of the close.
func TestOutageDoesNotPutOffTheClose(t *testing.T) {
	t.Parallel()
	const closes, outage = 15 * time.Second, 6 * time.Second
	for name, fault := range map[string]func(*world.Machine) (mend func()){
		"pause":   (*world.Machine).Pause,
		"isolate": (*world.Machine).Isolate,
		"kill": func(m *world.Machine) func() {
			m.Kill()
			return m.Start
		},
	} {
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
