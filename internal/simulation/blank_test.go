package simulation_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/simulation"
	"referendum/internal/simulation/world"
	"referendum/protocol"
	"referendum/voter"
)

// unblanked is a visit whose deposits have envelopes only where the voter chose.
type unblanked struct {
	simulation.Session
	choices voter.Choices
}

func (u unblanked) Connected(now time.Duration, link voter.Link) []voter.Effect {
	return editDeposits(u.Session.Connected(now, link), u.dropBlanks)
}

func (u unblanked) Frame(now time.Duration, link voter.Link, frame []byte) []voter.Effect {
	return editDeposits(u.Session.Frame(now, link, frame), u.dropBlanks)
}

func (u unblanked) dropBlanks(d *protocol.Deposit) {
	d.Envelopes = slices.DeleteFunc(d.Envelopes, func(p protocol.Parcel) bool {
		_, chosen := u.choices[int(p.ID)]
		return !chosen
	})
}

// Only one member chooses in the second referendum, so the sealed log shows its choice
// to whoever can tell which member that is.
func TestARelayCannotSeeWhoChoseInAReferendum(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		blanks         bool
		floor, ballots int
	}{
		{true, federation.MinFloor, 1},
		{false, noFloor, 1},
		{false, federation.MinFloor, 0}, // the other lane's crowd does not count
	} {
		s := newSimulation(t, simulation.Config{Federation: newFederation(1, 3, 24, 0, 1, time.Minute, time.Minute)})
		s.Manifest.Mixing.Floor = c.floor
		voters := addHonest(s, 24, time.Second, 2*time.Second)
		for _, v := range voters[1:] {
			delete(v.Choices, 1)
		}
		if !c.blanks {
			s.WrapSession = func(v *simulation.Voter, session simulation.Session) simulation.Session {
				return unblanked{session, v.Choices}
			}
		}
		seen := make([][]string, len(voters)) // the kind and size of each frame, by address
		s.Tap(func(e world.Event) {
			kind, _ := protocol.Split(e.Body)
			if (e.Kind == world.FrameIn || e.Kind == world.FrameOut) && e.Leg == protocol.Relayed && kind != protocol.KindWaiting {
				seen[e.Address] = append(seen[e.Address], fmt.Sprint(kind, len(e.Body)))
			}
		})
		s.Run(70 * time.Second)
		if ballots, choice := published(s, 1); ballots != c.ballots || ballots > 0 && choice != voters[0].Choices[1] {
			t.Errorf("%+v: the sealed log has %d ballots", c, ballots)
		}
		for i, frames := range seen[1:] {
			if slices.Equal(frames, seen[0]) != c.blanks {
				t.Errorf("with blanks: %v; the chooser's frames are %q, and voter %d's %q", c.blanks, seen[0], i+1, frames)
			}
		}
	}
}
