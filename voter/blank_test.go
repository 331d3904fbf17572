package voter_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/protocol"
	"referendum/voter"
)

// everyWay lists the sets of referenda in which a voter can choose.
var everyWay = []voter.Choices{{rail: yes, park: no}, {rail: yes}, {park: no}}

// relayed records all that a relay can tell of the frames that v sends it and gets
// from it: their kinds, sizes and parcel numbers.
func (w *town) relayed(v *simulation.Voter) *[]string {
	shapes := new([]string)
	note := func(of *simulation.Voter, frame []byte) {
		switch kind, body := protocol.Split(frame); {
		case of != v:
		case kind == protocol.KindClaim, kind == protocol.KindEnvelope, kind == protocol.KindReply:
			*shapes = append(*shapes, fmt.Sprintf("kind %d, parcel %d, %d bytes", kind, body[0], len(body)))
		case kind == protocol.KindDeposit:
			for _, p := range must.Get(protocol.ParseDeposit(body)).Envelopes {
				*shapes = append(*shapes, fmt.Sprintf("deposited parcel %d, %d bytes", p.ID, len(p.Body)))
			}
		}
	}
	w.tamper = func(to *simulation.Voter, frame []byte) []byte {
		note(to, frame)
		return frame
	}
	w.cut = func(of *simulation.Voter, e voter.Effect) bool {
		if e.Action == voter.Send {
			note(of, e.Data)
		}
		return false
	}
	return shapes
}

// wantAlike plays a visit for each way to choose. The relay must see the same two
// requests and two replies each time.
func wantAlike(t *testing.T, visit func(*town, voter.Choices) *simulation.Voter) {
	t.Helper()
	var first []string
	for _, choices := range everyWay {
		w := newTown(t)
		v := visit(w, choices)
		shapes := w.relayed(v)
		w.serve(v)
		if w.wantSaved(v); first == nil {
			first = *shapes
		}
		if len(first) != 4 || !slices.Equal(*shapes, first) {
			t.Errorf("with %v the relay sees %q, and with both choices %q", choices, *shapes, first)
		}
		if len(v.Results) != len(choices) || w.count(v, voter.Receipted) != len(choices) {
			t.Errorf("a blank is reported as a ballot: %+v after %+v", v.Results, w.stages(v))
		}
	}
}

func TestABlankAndItsReplyLookLikeABallotAndItsReceipt(t *testing.T) {
	wantAlike(t, func(w *town, choices voter.Choices) *simulation.Voter {
		return w.add(func(p *simulation.Plan) { p.Choices = choices })
	})
}

func TestAReturningVoterClaimsAlikeWhateverItChose(t *testing.T) {
	for _, stage := range []voter.Stage{voter.Mixing, voter.Issued} {
		for _, away := range []time.Duration{0, time.Minute} { // by then the relay needs the spare
			wantAlike(t, func(w *town, choices voter.Choices) *simulation.Voter {
				gone := w.leavesAt(stage, choices)
				w.serve(gone)
				w.Run(away)
				return w.again(gone, choices)
			})
		}
	}
}

func TestABlankLeavesItsChoiceOpen(t *testing.T) {
	for stage, claims := range map[voter.Stage]int{voter.Mixing: 2, voter.Issued: 2, 0: 0} { // the last has its receipt
		w := newTown(t)
		gone := w.leavesAt(stage, voter.Choices{rail: yes})
		w.serve(gone)
		config := configOf(gone.Place)
		config.Choices = voter.Choices{park: no}
		if got := must.Get(voter.NewSession(config, gone.Wallet)).Results()[park]; got.State != voter.NotSaved && stage == voter.Mixing {
			t.Errorf("the wallet takes a blank for a ballot: %+v", got)
		}
		back := w.again(gone, config.Choices)
		effects := w.record(back)
		w.serve(back)
		if w.wantSaved(back); resultOf(back, rail).State != voter.Saved || resultOf(back, park).Choice != no {
			t.Errorf("got %+v", back.Results)
		}
		if sent(*effects, protocol.KindClaim) != claims || sent(*effects, protocol.KindEnvelope) != 1 || w.count(back, voter.Joined) > 0 {
			t.Errorf("want %d claims and one ballot: %+v", claims, w.stages(back))
		}
	}
}

// The choice that takes a blank's place was not deposited, so there is nothing of it to claim.
func TestABallotInABlanksPlaceIsSentAgainAfterACrash(t *testing.T) {
	w := newTown(t)
	first := w.leavesAt(0, voter.Choices{rail: yes})
	w.serve(first)
	back := w.again(first, voter.Choices{park: no})
	crashed := false
	w.cut = func(v *simulation.Voter, e voter.Effect) bool {
		crash := v == back && !crashed && sends(e, protocol.KindEnvelope)
		crashed = crashed || crash
		return crash
	}
	w.serve(back)
	if w.wantSaved(back); !crashed || w.count(back, voter.Withheld) > 0 {
		t.Errorf("got %+v after %+v", back.Results, w.stages(back))
	}
}

// onReply changes the first reply to v's parcel in one lane.
func (w *town) onReply(v *simulation.Voter, lane int, change func(frame []byte) []byte) {
	w.tamper = func(to *simulation.Voter, frame []byte) []byte {
		if kind, body := protocol.Split(frame); to != v || kind != protocol.KindReply || int(body[0]) != lane {
			return frame
		}
		w.tamper = nil
		return change(slices.Clone(frame))
	}
}

// Were the voter to let it pass, a relay could try each reply and find the blanks.
func TestASpoiltReplyToABlankIsClaimedAgain(t *testing.T) {
	for _, choices := range everyWay {
		w := newTown(t)
		v := w.add(func(p *simulation.Plan) { p.Choices = choices })
		effects := w.record(v)
		w.onReply(v, park, func(frame []byte) []byte {
			frame[len(frame)-1] ^= 1
			return frame
		})
		w.serve(v)
		paused := slices.ContainsFunc(w.seen[v], func(p voter.Progress) bool { return p.Stage == voter.Retrying && p.Wait > 0 })
		if w.wantSaved(v); !paused || sent(*effects, protocol.KindClaim) != 1 || sent(*effects, protocol.KindEnvelope) > 0 {
			t.Errorf("with %v, want a pause and one claim: %+v", choices, w.stages(v))
		}
	}
}

func TestAWithheldBlankCostsNothingAndIsNeverSent(t *testing.T) {
	for lane, ballots := range []int{rail: 1, park: 0} { // that are withheld, if that lane's reply is
		w := newTown(t)
		v := w.add(func(p *simulation.Plan) { p.Choices = voter.Choices{rail: yes} })
		w.relayLies = true
		w.onReply(v, lane, func([]byte) []byte { return protocol.Frame(protocol.KindWithheld, nil) })
		w.serve(v)
		if len(v.Results) != 1 || errors.Is(v.Results[0].Err, voter.ErrWithheld) != (ballots > 0) {
			t.Errorf("got %+v", v.Results)
		}
		back := w.again(v, v.Choices)
		effects := w.record(back)
		w.serve(back)
		if w.wantSaved(back); sent(*effects, protocol.KindEnvelope) != ballots || sent(*effects, protocol.KindClaim) > 0 {
			t.Errorf("want %d ballots and no claim: %+v", ballots, w.stages(back))
		}
	}
}

// A write to disk is slow enough for the relay to count them by when the voter hangs up.
func TestABlankIsSavedAsOftenAsABallot(t *testing.T) {
	var saves []int
	for _, choices := range everyWay {
		w := newTown(t)
		v := w.add(func(p *simulation.Plan) { p.Choices = choices })
		effects := w.record(v)
		w.serve(v)
		saves = append(saves, len(slices.DeleteFunc(*effects, func(e voter.Effect) bool { return e.Action != voter.Save })))
	}
	if len(slices.Compact(slices.Clone(saves))) != 1 {
		t.Errorf("the wallet was saved %v times", saves)
	}
}

func TestAnAnsweredBlankIsNotClaimedAgain(t *testing.T) {
	for _, choices := range []voter.Choices{{rail: yes, park: no}, {park: no}} {
		w := newTown(t)
		v := w.add(func(p *simulation.Plan) { p.Choices = choices })
		w.onReply(v, park, func([]byte) []byte {
			w.After(0, v.Vanish)
			return waiting
		})
		effects := w.record(v)
		w.serve(v)
		if w.wantSaved(v); w.count(v, voter.Resumed) != 1 || sent(*effects, protocol.KindClaim) != 1 {
			t.Errorf("with %v, want one claim on a second visit: %+v", choices, w.stages(v))
		}
	}
}

func TestBlanksHaveTheirKeysBeforeTheVoterQueues(t *testing.T) {
	for _, choices := range everyWay {
		config := configOf(0)
		config.Choices = choices
		session := must.Get(voter.NewSession(config, nil))
		if session.Start(0); session.Stocked() != len(lanvale.Manifest.Offices[home].Referenda) {
			t.Errorf("with %v, %d envelopes are ready", choices, session.Stocked())
		}
	}
}
