package voter_test

import (
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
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
