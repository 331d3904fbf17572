package voter_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/protocol"
	"referendum/voter"
)

// A rush is more voters than an office can take, in virtual time.
type rush struct {
	voters         int
	lasts, stop    time.Duration // the arrivals; the hard stop
	every          time.Duration // how often the office has room for a voter. It saves up room for a second.
	large, refuses bool          // it says that it is full, and does not drop dials
}

// play returns how many voters the office has taken by its hard stop, and how many first packets of dials it has got.
func (r rush) play() (taken, packets int) {
	const step = 100 * time.Millisecond
	config := newDesk().config
	manifest := *config.Manifest
	manifest.Mixing.LastCall, manifest.Offices = shortLastCall, slices.Clone(manifest.Offices)
	if config.Manifest = &manifest; r.large {
		manifest.Offices[home].Electorate = protocol.LargeOffice
	}
	type visit struct {
		*voter.Session
		timer time.Duration
		dials []voter.Effect // under way, with At for their beginnings
	}
	var outside []*visit
	var now, room time.Duration
	note := func(v *visit, effects []voter.Effect) {
		for _, e := range effects {
			switch e.Action {
			case voter.SetTimer:
				v.timer = e.At
			case voter.Dial:
				v.dials = append(v.dials, voter.Effect{Link: e.Link, At: now})
			case voter.Close:
				v.dials = slices.DeleteFunc(v.dials, func(dial voter.Effect) bool { return dial.Link == e.Link })
			default:
			}
		}
	}
	for came := 0; now < r.stop; now, room = now+step, min(room+step, time.Second) {
		for ; came < r.voters && r.lasts*time.Duration(came) <= now*time.Duration(r.voters); came++ {
			config.Began = manifest.Referenda[rail].Closes.Add(manifest.Mixing.Overtime - r.stop + now)
			config.Rand = rand.NewChaCha8([32]byte{byte(came), byte(came >> 8)})
			v := &visit{Session: must.Get(voter.NewSession(config, nil))}
			note(v, v.Start(now))
			outside = append(outside, v)
		}
		outside = slices.DeleteFunc(outside, func(v *visit) bool {
			if v.timer <= now {
				note(v, v.Timer(now))
			}
			for _, dial := range slices.Clone(v.dials) {
				if !isSentAt(now - dial.At) {
					continue
				}
				if packets++; room >= r.every {
					room, taken = room-r.every, taken+1
					return true
				}
				if r.refuses {
					note(v, v.Closed(now, dial.Link, protocol.Refusal{Code: protocol.Overloaded, RetryAfter: 2 * time.Second}))
				}
			}
			return false
		})
	}
	return taken, packets
}

// The rushes are a fiftieth of the scenarios overload-32 and surge-across-close, at offices of several speeds.
func TestPausesLeaveNoOverloadedOfficeIdleBeforeItsHardStop(t *testing.T) {
	t.Parallel()
	for _, r := range []rush{{voters: 220, lasts: 14 * time.Second, stop: 52 * time.Second}, {voters: 500, lasts: 42 * time.Second, stop: 80 * time.Second, large: true}} {
		for _, percent := range []int{90, 120} { // of the voters, for whom there is room
			for _, r.refuses = range []bool{false, true} {
				r.every = r.stop * 100 / time.Duration(r.voters*percent)
				taken, packets := r.play()
				if t.Logf("%+v: %d taken, %d packets", r, taken, packets); taken*100 < r.voters*min(percent, 100)*95/100 {
					t.Error("the office had room for more")
				}
			}
		}
	}
}
