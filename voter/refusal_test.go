package voter_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/protocol"
	"referendum/voter"
	"referendum/voter/native"
)

func TestARefusalIsCheckedWithAnotherReplica(t *testing.T) {
	for _, code := range []protocol.Code{protocol.NotOnRoll, protocol.Served, protocol.Closed, protocol.Stranded, protocol.Blamed, protocol.NoRelay, protocol.HardStop} {
		for _, upheld := range []bool{true, false} {
			d := newDesk()
			first := d.dial.To
			if d.refuse(code); d.Done() || d.dial.To == first {
				t.Fatalf("%q from one replica was not checked", code)
			}
			if upheld {
				d.refuse(code)
				wantRefusal(t, d.Results()[rail], code)
			} else if d.offerRun() == bothLanes {
				d.give(d.issued(bothLanes))
			}
			leavesNotice := upheld && code == protocol.HardStop
			if got := d.Results()[rail]; d.Done() == leavesNotice || (got.State == voter.Saved) == upheld {
				t.Errorf("%q, upheld %t: %+v", code, upheld, got)
			}
		}
	}
}

func TestAVisitThatIsCutShortKeepsItsChoices(t *testing.T) {
	for _, code := range []protocol.Code{protocol.Closed, protocol.Unheard, protocol.HardStop, protocol.NotOnRoll, protocol.Cancelled} {
		d, wallet := newDesk(), filepath.Join(t.TempDir(), "wallet")
		must.Do(os.WriteFile(wallet+".choices", d.config.EncodeChoices(), 0o600))
		for step, referendum := range []int{rail, park, rail, park} {
			d.refuse(code, referendum)
			native.DropChoices(wallet, d.Results())
			if _, err := os.Stat(wallet + ".choices"); (err != nil) != d.Done() {
				t.Errorf("%q, refusal %d: the visit is over: %t, and of her choices: %v", code, step+1, d.Done(), err)
			}
		}
	}
}

func TestOneReplicaCannotUpholdItsOwnRefusal(t *testing.T) {
	d := newDesk()
	liar := d.dial.To
	for range 12 { // the others are choosing a leader
		if d.dial.To == liar {
			d.refuse(protocol.Closed)
		} else {
			d.refuse(protocol.Unavailable)
		}
	}
	if d.Done() || d.offerRun() != bothLanes {
		t.Errorf("one replica ended the visit with %+v", d.Results())
	}
}

func TestARefusalStandsIfNoOtherReplicaIsThere(t *testing.T) {
	d := newDesk()
	d.refuse(protocol.Closed)
	for range 3 {
		d.hangUp()
	}
	if wantRefusal(t, d.Results()[rail], protocol.Closed); !d.Done() {
		t.Error("the visit goes on")
	}
}

func TestARefusalThatWasContradictedDoesNotComeBack(t *testing.T) {
	d := newDesk()
	d.refuse(protocol.Closed)
	d.say(protocol.Queued{}.Frame())
	for range 6 { // the voter's own network fails
		d.hangUp()
	}
	if d.Done() || d.Results()[rail].Err != nil || d.offerRun() != bothLanes {
		t.Errorf("the visit ended with %+v", d.Results())
	}
}

func TestEveryRefusalIsCheckedAnew(t *testing.T) {
	d := newDesk()
	for range 5 {
		denier := d.dial.To
		if d.refuse(protocol.Closed); d.Done() || d.dial.To == denier {
			t.Fatalf("one replica ended the visit with %+v", d.Results())
		}
		d.say(protocol.Queued{}.Frame())
	}
}

func TestEarlyCloseKeepsThePlaceForTheRest(t *testing.T) {
	for _, code := range []protocol.Code{protocol.Closed, protocol.Stranded} {
		d := newDesk()
		line := d.dial.Link
		if d.refuse(code, park); d.offerRun() != 1<<rail || d.dial.Link != line {
			t.Fatalf("after %q the voter gave up its place", code)
		}
		d.give(d.issued(1 << rail))
		d.refuse(code, park)
		if wantRefusal(t, d.Results()[park], code); !d.Done() || d.Results()[rail].State != voter.Saved {
			t.Errorf("after %q: %+v", code, d.Results())
		}
	}
}

func TestARefusalMustBeTheOfficesAndThisVoters(t *testing.T) {
	neighbour := configOf(1)
	for name, frame := range map[string][]byte{
		"another office's": protocol.Refusal{Code: protocol.Closed}.Frame(lanvale.Signer(home+1, 0)),
		"another voter's":  protocol.Refusal{Code: protocol.Served, Subject: neighbour.Key.Public()}.Frame(lanvale.Signer(home, 0)),
	} {
		d := newDesk()
		for range 4 {
			d.say(frame)
		}
		if d.Done() || d.Results()[rail].Err != nil {
			t.Errorf("%s refusal gave %+v", name, d.Results())
		}
	}
}

// second has a refusal come with two signatures.
func (d *desk) second(code protocol.Code) {
	frame := protocol.Refusal{Code: code, Subject: d.config.Key.Public()}.Frame(d.vote.Signer(home, 0))
	d.say(protocol.Second(d.vote.Signer(home, 1), frame, func(protocol.Refusal) bool { return true }))
}

func TestAfterAnAnswerOnlyASecondedRefusalMeansNotSaved(t *testing.T) {
	for name, c := range map[string]struct {
		runs, plain int
		code        protocol.Code
	}{
		"at once":                     {1, 1, protocol.Stranded},
		"from a follower that lagged": {1, 3, protocol.Stranded},
		"another device has voted":    {1, 1, protocol.Served},
		"after many runs":             {6, 1, protocol.Served},
	} {
		d := newDesk()
		for range c.runs {
			d.offerRun()
			d.say(d.void())
		}
		for range c.plain {
			if d.refuse(c.code); d.Done() || d.Results()[rail].State != voter.NotKnown {
				t.Fatalf("%s: the leader's word gave %+v", name, d.Results())
			}
			d.now += 2 * time.Second
			d.note(d.Timer(d.now))
		}
		d.second(c.code)
		if got := d.Results()[rail]; got.State != voter.NotSaved || !d.Done() {
			t.Errorf("%s: %+v", name, got)
		}
	}
}

func TestAVisitAsksUntilItKnowsWhetherABallotCounts(t *testing.T) {
	for name, lose := range lostAnswers {
		d := newDesk()
		d.offerRun()
		lose(d)
		d.visit()
		for range 3 { // added doors second nothing
			if d.refuse(protocol.Closed); d.Done() {
				t.Fatalf("%s: the visit ends with %+v", name, d.Results())
			}
			d.now += 2 * time.Second
			d.note(d.Timer(d.now))
		}
		if d.second(protocol.Closed); !d.Done() || d.Results()[rail].State != voter.NotSaved {
			t.Errorf("%s: %+v", name, d.Results())
		}
	}
}

func TestAnOldTokenForALaterQuestionHoldsNoVisit(t *testing.T) {
	d := newDesk()
	d.offerRun()
	d.wallet = unnoted(d.wallet)
	d.visit()
	for range 2 {
		d.say(protocol.Refusal{Code: protocol.NotOpen, RetryAfter: 24 * time.Hour}.Frame(lanvale.Signer(home, 0)))
	}
	if !d.Done() {
		t.Errorf("the visit goes on with %+v", d.Results())
	}
}
