package voter_test

// In these tests a voter's first try reaches no server, so only her device can say when it was.

import (
	"testing"
	"time"

	"referendum/internal/lab/known"
	"referendum/internal/lab/simulation"
)

// tryTwice has a voter try in vain, some time after a firm deadline and with a clock that is ahead. She gets through 40 s after that deadline.
func tryTwice(t *testing.T, first, clockAhead time.Duration, sameDevice bool) (isSaved bool) {
	const deadline = closes - time.Minute
	w := firmVillage(t)
	before := w.keepOut(0, deadline+first, closes+time.Hour)
	before.ClockAhead = clockAhead
	w.Run(deadline + 40*time.Second - w.Now())
	var after *simulation.Voter
	if sameDevice {
		after = w.again(before, before.Choices)
	} else {
		after = w.add(func(p *simulation.Plan) { p.Place = before.Place })
	}
	w.Run(time.Minute)
	return resultOf(after, rail).Receipt != nil
}

func TestAnUnseenTryDecidesWhoIsPunctual(t *testing.T) {
	t.Parallel()
	if !tryTwice(t, -20*time.Second, 0, true) || tryTwice(t, 20*time.Second, 0, true) {
		t.Error("with a right clock, a punctual voter is refused or a latecomer counts")
	}
}

func TestAPunctualVoterGetsPastAFirmDeadlineOnASecondDevice(t *testing.T) {
	t.Parallel()
	known.Bug(t, "second-device-misses-the-deadline", "she is refused")
	if !tryTwice(t, -20*time.Second, 0, false) {
		t.Error("she is refused")
	}
}

func TestAClockThatIsSetMisdatesNoUnseenTry(t *testing.T) {
	t.Parallel()
	known.Bug(t, "set-clock-misdates-a-try", "a punctual voter is refused|a latecomer counts")
	if !tryTwice(t, -20*time.Second, 45*time.Second, true) {
		t.Error("a punctual voter is refused")
	}
	if tryTwice(t, 20*time.Second, -45*time.Second, true) {
		t.Error("a latecomer counts")
	}
}
