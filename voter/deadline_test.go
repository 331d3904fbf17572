package voter_test

import (
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/lab/known"
	"referendum/internal/lab/simulation"
	"referendum/voter"
)

func TestAPunctualVoterGetsPastAFirmDeadline(t *testing.T) {
	const deadline, back = closes - time.Minute, closes - 20*time.Second
	spec := lanvaleSpec(federation.Version)
	spec.Referenda[rail].Firm, spec.Referenda[park].Firm = true, true
	for _, pooled := range []bool{false, true} {
		w := newVillageOf(t, federationtest.New(spec))
		if w.FillPool(home, 0, 0); !pooled {
			w = newVillageOf(t, federationtest.New(spec))
		}
		var punctual []*simulation.Voter
		for place := range 12 { // each finds another door first, and some have long given up
			punctual = append(punctual, w.keepOut(place, deadline-time.Duration(1+20*place)*time.Second, back+time.Duration(place)*time.Second))
		}
		late := w.keepOut(20, deadline+5*time.Second, back)
		railOnly := w.keepOut(21, deadline-5*time.Second, closes+time.Hour)
		railOnly.Choices = voter.Choices{rail: yes}
		w.Run(back + 5*time.Second - w.Now())
		both := w.again(railOnly, voter.Choices{rail: yes, park: no})
		w.Run(3 * time.Minute)

		for _, v := range punctual {
			for _, referendum := range []int{rail, park} {
				if got := resultOf(v, referendum); got.Receipt == nil || got.Notice != voter.NoNotice {
					t.Errorf("the punctual voter %d has %+v", v.Number, got)
				}
			}
		}
		wantNotice(t, late, voter.NoNotice)
		if resultOf(both, rail).Receipt == nil || resultOf(both, park).State != voter.NotSaved {
			t.Errorf("a voter who was punctual in one question has %+v", both.Results)
		}
		w.wantNotices(0)
	}
}

func firmVillage(t *testing.T) *town {
	spec := lanvaleSpec(federation.Version)
	spec.Referenda[rail].Firm, spec.Referenda[park].Firm = true, true
	w := newVillageOf(t, federationtest.New(spec))
	w.FillPool(home, 0, 0)
	return w
}

// She is back just before the closing time, on a slow line.
func TestAPunctualVoterNeedsOnlyOneDialToGetPastAFirmDeadline(t *testing.T) {
	const deadline, back = closes - time.Minute, closes - 8*time.Second
	w := firmVillage(t)
	v := w.keepOut(0, deadline-3*time.Minute, back)
	v.RoundTrip = 1400 * time.Millisecond
	if w.Run(closes + time.Minute - w.Now()); resultOf(v, rail).Receipt == nil {
		t.Errorf("she has %+v", v.Results)
	}
}

// Her clock was two minutes slow when the office refused her, so her wallet had that try before the deadline.
func TestALatecomerStaysLateOnceHerClockIsSet(t *testing.T) {
	const deadline = closes - time.Minute
	for _, comes := range []time.Duration{deadline + 20*time.Second, closes + 20*time.Second} {
		w := firmVillage(t)
		first := w.add(func(p *simulation.Plan) { p.Arrives, p.ClockAhead = comes-w.Now(), -2*time.Minute })
		w.Run(comes + 10*time.Second - w.Now())
		second := w.again(first, first.Choices)
		w.Run(3 * time.Minute)
		wantNotice(t, first, voter.NoNotice)
		wantNotice(t, second, voter.NoNotice)
		w.wantNotices(0)
	}
}

// Nobody is kept out. Somebody without a credential only abandons some handshakes, and a latecomer is the next voter.
func TestAStrangerWaivesNoDeadline(t *testing.T) {
	t.Parallel()
	const lastCall, deadline = 2 * time.Minute, closes - 2*time.Minute
	spec := lanvaleSpec(federation.Version)
	spec.Referenda = spec.Referenda[:park+1] // or the pool's voters would keep asking for the next, and be heard
	spec.Referenda[rail].Firm, spec.Referenda[park].Firm, spec.Mixing.LastCall = true, true, lastCall
	latecomerCounts := func(abandoned int) bool {
		w := newVillageOf(t, federationtest.New(spec))
		w.FillPool(home, 0, 0)
		for i := range abandoned {
			w.After(deadline-time.Duration(20-i)*time.Second-w.Now(), w.Offices[home][i].StickDial)
		}
		late := w.add(func(p *simulation.Plan) { p.Arrives = deadline + 20*time.Second - w.Now() })
		w.Run(deadline + time.Minute - w.Now())
		return resultOf(late, rail).Receipt != nil
	}
	if latecomerCounts(1) {
		t.Fatal("one stuck dial is enough")
	}
	known.Bug(t, "false-sign-waives-the-deadline", "the latecomer counts")
	if latecomerCounts(2) {
		t.Error("the latecomer counts")
	}
}
