package room

import (
	"cmp"
	"math"
	"time"
)

const (
	// leastSeats is in batches. With two, one run can fill while the other is under way.
	leastSeats = 2
	// spareStay is how much longer than the quickest a stay may be. No stay counts as shorter than leastStay.
	spareStay, leastStay = 1.6, 600 * time.Millisecond
	// staysPerTrial is how many stays pass from one trial to the next.
	staysPerTrial = 10
)

// seats finds how many voters the runs of a full office should have at once. With too few the office idles. With too
// many, full links lose packets and the runs void each other. A voter's stay lasts from her seat to her receipt.
//
// The office has seats for as many as it serves in a little more than its quickest stay. Longer stays may come from too many
// seats, or from another cause, and only a trial can tell. So it now and then halves its seats, and measures the quickest stay anew.
// For example, an office with 400 seats serves 100 voters a second, in stays of 4 s. If they take 2 s in the trial, it goes on
// with 320 seats. If they still take 4 s, it goes on with 640.
type seats struct {
	served, best    float64       // voters a second, of late and at most since the last trial began
	usual, quickest time.Duration // the mean stay of about as many voters as it has seats, or the last few batches, and the least of that since the last trial

	tick       stays     // since the last tick
	trial      stays     // of those who were seated in the trial, or else of all since it ended
	trialSeats float64   // zero unless one is under way
	trialAt    time.Time // when the last began or ended
	now        time.Time // of the last tick
}

type stays struct {
	voters int
	sum    time.Duration
}

func (s *stays) add(stay time.Duration) { s.voters, s.sum = s.voters+1, s.sum+stay }

func (s *stays) mean() time.Duration { return s.sum / time.Duration(s.voters) }

// Served takes in a voter who has left her seat after some stay.
func (s *seats) Served(stay time.Duration) {
	s.tick.add(stay)
	if s.trialSeats == 0 || stay <= s.now.Sub(s.trialAt)+Tick {
		s.trial.add(stay)
	}
}

// Quickest returns the stay from which the seats follow, or zero if no batch has been served.
func (s *seats) Quickest() time.Duration { return s.quickest }

// stay returns the time for which the office has seats.
func (s *seats) stay() time.Duration {
	return time.Duration(spareStay * float64(max(s.quickest, leastStay)))
}

// count returns the seats outside a trial.
func (s *seats) count(batch int) float64 {
	return max(leastSeats*float64(batch), s.best*s.stay().Seconds())
}

// promise returns the voters a second whom those seats would serve if the stays remained as they are.
// While stays are short it is more than the office has ever served, and so the office finds out what it can do.
func (s *seats) promise(batch int) float64 {
	return s.count(batch) / min(max(s.usual, leastStay), s.stay()).Seconds()
}

// review takes in a tick. A trial needs seats that bound the runs, and voters to fill them.
func (s *seats) review(now time.Time, batch int, bounded bool, inHand int) {
	span := now.Sub(s.now).Abs().Seconds()
	s.served += (1 - math.Exp(-span/memory.Seconds())) * (float64(s.tick.voters)/span - s.served)
	s.best = max(s.best, s.served)
	if 2*s.tick.voters >= batch { // a few may have lodged, or been left out
		weight := min(float64(s.tick.voters)/s.count(batch), 0.25)
		s.usual = cmp.Or(s.usual, s.tick.mean())
		s.usual += time.Duration(weight * float64(s.tick.mean()-s.usual))
		s.quickest = min(cmp.Or(s.quickest, s.usual), s.usual)
	}
	s.now, s.tick = now, stays{}
	switch {
	case !bounded:
		s.trialSeats, s.trialAt, s.trial = 0, now, stays{}
	case s.trialSeats == 0 && now.Sub(s.trialAt) >= staysPerTrial*s.stay() && float64(inHand) >= s.count(batch):
		s.trialSeats = max(leastSeats*float64(batch), s.count(batch)/2)
		s.best = max(s.served, float64(s.trial.voters)/now.Sub(s.trialAt).Seconds()) // a moment's lull does not count
		s.trialAt, s.trial = now, stays{}
	case s.trialSeats > 0 && 2*float64(s.trial.voters) >= s.trialSeats:
		s.usual, s.quickest = s.trial.mean(), s.trial.mean()
		s.trialSeats, s.trialAt, s.trial = 0, now, stays{}
	}
}
