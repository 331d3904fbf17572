package simulation_test

import (
	"fmt"
	"testing"
	"time"

	"referendum/internal/lab/simulation"
	"referendum/internal/lab/simulation/world"
	"referendum/protocol"
	"referendum/voter"
)

// The voters' network fails just as the door of a quiet town sends its last voter some frame, and stays down until after the close.
func TestALastVoterWhoIsCutOffIsNoticedAtEachStep(t *testing.T) {
	t.Parallel()
	for _, step := range []protocol.Kind{protocol.KindTicket, protocol.KindLodge, protocol.KindLodged} {
		for at := range 3 {
			t.Run(fmt.Sprint("frame ", step, " at door ", at), func(t *testing.T) {
				s := schedules[0].town(t, townLastCall)
				useDoor(s, at)
				last, isCut := arriving(s, faintFails-time.Second, 80*time.Millisecond), false
				s.Tap(func(e world.Event) {
					if framed(world.FrameOut, step)(e) && e.Address == last.Number && !isCut {
						isCut = true
						s.After(defaultCloses+3*sec-s.Now(), s.CutVoters())
					}
				})
				expectMark(t, s, true)
			})
		}
	}
}

// A real door takes over 3 s to find that her packets have stopped. It must not have taken the leader for silent by then, and sent her away.
func TestADoorKeepsALastVoterWhoOwesHerGoodbye(t *testing.T) {
	t.Parallel()
	for at := range 3 {
		s := schedules[0].town(t, townLastCall)
		useDoor(s, at)
		last := arriving(s, 5*sec, 80*time.Millisecond)
		last.Silent, last.Returns = true, time.Minute
		s.Pass(5 * sec)
		awaitEvent(t, s, framed(world.FrameOut, protocol.KindLodged))
		last.Vanish()
		s.Tap(func(e world.Event) {
			if framed(world.FrameOut, protocol.KindRefusal)(e) {
				t.Errorf("door %d has sent her away", at)
			}
		})
		s.Pass(10 * sec)
	}
}

// Their joins are still in the guestbooks when the leader is replaced, and each has left the second question unanswered.
func TestAFailoverMissesNobodyWhoHasCastAllThatSheAskedFor(t *testing.T) {
	t.Parallel()
	const closes = 3 * time.Minute
	s := townWith(t, 1, 200, hours{0, closes}, hours{0, closes})
	s.FillPool(leaf, 0, sec)
	for place := range 3 {
		s.AddVoter(simulation.Plan{Office: leaf, Place: place, Choices: voter.Choices{0: 0}, Lodge: true, Arrives: 20 * sec, RoundTrip: 20 * time.Millisecond})
	}
	failOver(s, 21*sec)
	expectMark(t, s, false)
}
