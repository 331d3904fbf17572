package voter_test

import (
	"slices"
	"testing"

	"referendum/internal/timing"
	"referendum/voter"
)

func linksOf(effects []voter.Effect, action voter.Action) (links []voter.Link) {
	for _, e := range effects {
		if e.Action == action {
			links = append(links, e.Link)
		}
	}
	return links
}

// diallingAll returns a visit whose three dials are under way.
func diallingAll() *voter.Session {
	s := startVisit()
	s.Timer(timing.Stagger)
	s.Timer(2 * timing.Stagger)
	return s
}

func TestADialThatWasSlowToSucceedIsNotWasted(t *testing.T) {
	const opened = timing.LeastDial // shortly before the second dial would run out
	s := diallingAll()
	if closed := linksOf(s.Connected(opened, 2), voter.Close); !slices.Equal(closed, []voter.Link{1, 3}) {
		t.Errorf("it ended the dials %v, want the two others", closed)
	}
	if effects := s.Timer(opened + timing.DialWait - 1); linksOf(effects, voter.Dial) != nil {
		t.Error("it dialled again before the door could answer")
	}
	effects := s.Timer(opened + timing.DialWait)
	if linksOf(effects, voter.Dial) == nil {
		t.Error("it tries no other door beside one that stays silent")
	}
	if effects = append(effects, s.Timer(2*opened)...); slices.Contains(linksOf(effects, voter.Close), 2) {
		t.Error("it gave up the connection sooner than another could be made")
	}
}

func TestAQuickDialEndsNoOther(t *testing.T) {
	if closed := linksOf(diallingAll().Connected(3*timing.Stagger, 3), voter.Close); closed != nil {
		t.Errorf("it ended the dials %v before any door had spoken", closed)
	}
}
