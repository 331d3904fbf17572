package voter_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/voter"
)

// The town holds every voter to the rules of the deposit. These tests bring about
// the cases in which a voter could break them.

var waiting = protocol.Frame(protocol.KindWaiting, nil)

// replace puts another frame in place of the first of a kind that v gets.
func (w *town) replace(v *simulation.Voter, kind protocol.Kind, with []byte) {
	w.tamper = func(to *simulation.Voter, frame []byte) []byte {
		if got, _ := protocol.Split(frame); to != v || got != kind {
			return frame
		}
		w.tamper = nil
		return with
	}
}

// moveToNextRelay spoils the first frame of a kind that v gets, so that it leaves its
// relay. That frame is then the first thing that the next relay says.
func (w *town) moveToNextRelay(v *simulation.Voter, kind protocol.Kind) {
	var kept []byte
	w.tamper = func(to *simulation.Voter, frame []byte) []byte {
		switch got, _ := protocol.Split(frame); {
		case to == v && kept == nil && got == kind:
			kept = frame
			return nil
		case to == v && kept != nil && got >= protocol.KindWatch && w.count(v, voter.Watching) == 2:
			w.tamper = nil
			return kept
		}
		return frame
	}
}

// record returns the effects that v will have, without cutting any.
func (w *town) record(v *simulation.Voter) *[]voter.Effect {
	effects := new([]voter.Effect)
	w.cut = func(of *simulation.Voter, e voter.Effect) bool {
		if of == v {
			*effects = append(*effects, e)
		}
		return false
	}
	return effects
}

func sent(effects []voter.Effect, kind protocol.Kind) (n int) {
	for _, e := range effects {
		if sends(e, kind) {
			n++
		}
	}
	return n
}

// leavesAt adds a voter who leaves for good at a stage, and keeps only the wallet.
func (w *town) leavesAt(stage voter.Stage, choices voter.Choices) *simulation.Voter {
	return w.add(func(p *simulation.Plan) {
		p.Returns, p.Choices = 100*closes, choices
		p.Watch = func(v *simulation.Voter, progress voter.Progress) {
			if progress.Stage == stage {
				v.Done = true
				v.Vanish()
			}
		}
	})
}

func (w *town) addJammer() {
	w.add(func(p *simulation.Plan) { p.Offence = shuffle.WrongVector })
}

func TestNoVectorUntilTheRelayHoldsTheDeposit(t *testing.T) {
	w := newTown(t)
	v := w.add(nil)
	effects := w.record(v)
	w.replace(v, protocol.KindHeld, waiting)
	w.serve(v)
	if w.wantSaved(v); sent(*effects, protocol.KindCommit) != 2 || sent(*effects, protocol.KindVector) != 1 {
		t.Errorf("want no vector in the first of two runs: %+v", w.stages(v))
	}
}

func TestTheSameDepositGoesOnANewConnection(t *testing.T) {
	w := newTown(t)
	v := w.add(func(p *simulation.Plan) {
		p.Watch = func(v *simulation.Voter, progress voter.Progress) {
			if progress.Stage == voter.Invited && w.count(v, voter.Invited) == 1 {
				w.After(10*roundTrip, w.Leader(home).Pause()) // which leaves time to dial again
			}
		}
	})
	effects := w.record(v)
	w.replace(v, protocol.KindHeld, nil)
	w.serve(v)
	if w.wantSaved(v); sent(*effects, protocol.KindDeposit) != 2 || w.count(v, voter.Invited) != 1 {
		t.Errorf("want two deposits in one run: %+v", w.stages(v))
	}
}

func TestARunThatIsVoidBeforeItsListIsLeftAtOnce(t *testing.T) {
	w := newTown(t)
	v := w.add(func(p *simulation.Plan) {
		p.Watch = func(v *simulation.Voter, progress voter.Progress) {
			if progress.Stage == voter.Invited && w.count(v, voter.Invited) == 1 {
				w.Leader(home).Pause()
			}
		}
	})
	w.serve(v)
	if w.wantSaved(v); w.count(v, voter.Voided) != 1 || w.count(v, voter.LeftOut)+w.count(v, voter.Retrying) > 0 {
		t.Errorf("want a void run, and no wait for the silent leader: %+v", w.stages(v))
	}
}

func TestSecretsGoOnlyWhereTheDepositIsHeld(t *testing.T) {
	for name, c := range map[string]struct {
		news, secret protocol.Kind
		trouble      func(*town)
	}{
		"shares": {protocol.KindStatus, protocol.KindShares, func(w *town) {
			dropout := w.leavesAt(0, voter.Choices{rail: yes})
			next := w.cut
			w.cut = func(v *simulation.Voter, e voter.Effect) bool {
				return next(v, e) || v == dropout && sends(e, protocol.KindVector)
			}
		}},
		"opening": {protocol.KindOutcome, protocol.KindOpening, (*town).addJammer},
	} {
		t.Run(name, func(t *testing.T) {
			for moves, want := range map[bool]int{false: 1, true: 0} {
				w := newTown(t)
				w.add(func(p *simulation.Plan) { p.RoundTrip = 10 * roundTrip }) // for whom the run waits
				v := w.add(nil)
				effects := w.record(v)
				if c.trouble(w); moves {
					w.moveToNextRelay(v, c.news)
				}
				w.serve(v)
				if w.wantSaved(v); sent(*effects, c.secret) != want {
					t.Errorf("sent %d, want %d: %+v", sent(*effects, c.secret), want, w.stages(v))
				}
			}
		})
	}
}

func TestADepositedBallotIsClaimedAndKeepsItsChoice(t *testing.T) {
	for _, stage := range []voter.Stage{voter.Mixing, voter.Issued} {
		for _, away := range []time.Duration{0, time.Minute} { // by then the relay needs the spare
			w := newTown(t)
			gone := w.leavesAt(stage, voter.Choices{rail: yes, park: no})
			w.serve(gone)
			w.Run(away)
			back := w.again(gone, voter.Choices{rail: no})
			effects := w.record(back)
			w.serve(back)
			if w.wantSaved(back); resultOf(back, rail).Choice != yes || resultOf(back, park).State != voter.Saved {
				t.Errorf("got %+v", back.Results)
			}
			if sent(*effects, protocol.KindClaim) != 2 || sent(*effects, protocol.KindEnvelope)+sent(*effects, protocol.KindDeposit) > 0 {
				t.Errorf("want two claims and no ballot: %+v", w.stages(back))
			}
		}
	}
}

func TestAChoiceIsFreeAgainAfterAVoidRun(t *testing.T) {
	w := newTown(t)
	gone := w.leavesAt(voter.Mixing, voter.Choices{rail: yes})
	w.addJammer()
	w.serve(gone)
	config := configOf(gone.Place)
	config.Choices[rail] = no
	if got := must.Get(voter.NewSession(config, gone.Wallet)).Results()[0]; got.Choice != yes || got.State != voter.NotKnown {
		t.Errorf("before the outcome is known, the wallet says %+v", got)
	}
	back := w.again(gone, config.Choices)
	w.serve(back)
	if w.wantSaved(back); resultOf(back, rail).Choice != no || w.count(back, voter.Voided) == 0 {
		t.Errorf("got %+v after %+v", back.Results, w.stages(back))
	}
}

func TestATokenWithoutAChoiceIsCastLater(t *testing.T) {
	w := newTown(t)
	gone := w.leavesAt(voter.Mixing, voter.Choices{rail: yes})
	w.serve(gone)
	back := w.again(gone, voter.Choices{rail: yes, park: no})
	w.serve(back)
	if w.wantSaved(back); w.count(gone, voter.Deposited) != 1 || w.count(back, voter.Cast) != 1 || w.count(back, voter.Joined) > 0 {
		t.Errorf("want one ballot deposited and one cast: %+v, then %+v", w.stages(gone), w.stages(back))
	}
}

func TestWithheldEndsTheVisitAndTheNextCasts(t *testing.T) {
	withheld := protocol.Frame(protocol.KindWithheld, nil)
	w := newTown(t)
	v := w.add(nil)
	w.relayLies = true
	w.replace(v, protocol.KindReply, withheld)
	w.serve(v)
	for _, result := range v.Results {
		if result.State != voter.NotKnown || !errors.Is(result.Err, voter.ErrWithheld) || w.count(v, voter.Cast) > 0 {
			t.Errorf("got %+v after %+v", result, w.stages(v))
		}
	}

	back := w.again(v, voter.Choices{rail: no, park: no})
	w.replace(back, protocol.KindReply, withheld) // a relay that says so again is left
	w.serve(back)
	if w.wantSaved(back); resultOf(back, rail).Choice != yes || w.count(back, voter.Cast) == 0 || w.count(back, voter.Watching) != 2 {
		t.Errorf("got %+v after %+v", back.Results, w.stages(back))
	}
}

// A prompt claim at the next relay would show the office the owner's round trip.
func TestASpoiltReplyIsFollowedByARandomPause(t *testing.T) {
	w := newTown(t)
	w.fill()
	voters := slices.Clone(w.Voters)
	spoilt, pauses := map[*simulation.Voter]time.Duration{}, map[*simulation.Voter]time.Duration{}
	w.tamper = func(v *simulation.Voter, frame []byte) []byte {
		if kind, _ := protocol.Split(frame); kind == protocol.KindReply && spoilt[v] == 0 {
			spoilt[v], frame = w.Now(), slices.Clone(frame)
			frame[len(frame)-1] ^= 1
		}
		return frame
	}
	w.cut = func(v *simulation.Voter, e voter.Effect) bool {
		if _, seen := pauses[v]; !seen && spoilt[v] > 0 && e.Action == voter.Dial {
			pauses[v] = w.Now() - spoilt[v]
		}
		return false
	}
	w.RunUntil(time.Minute, func() bool { return len(pauses) == batch })
	var thirds [3]int
	for _, pause := range pauses {
		if pause >= 30*time.Second {
			t.Fatalf("a pause of %v", pause)
		}
		thirds[pause/(10*time.Second)]++
	}
	if len(pauses) != batch || slices.Min(thirds[:]) < 4 {
		t.Errorf("of %d pauses, %v are in each third of 30 s", len(pauses), thirds)
	}
	w.serve(voters...)
	w.wantSaved(voters...)
}

func TestTheRerunKeepsTheRelayAndDialsTheOfficeAfresh(t *testing.T) {
	w := newTown(t)
	v := w.add(nil)
	effects := w.record(v)
	w.addJammer()
	w.serve(v)
	w.wantSaved(v)
	opened := slices.IndexFunc(*effects, func(e voter.Effect) bool { return sends(e, protocol.KindOpening) })
	if opened < 0 {
		t.Fatalf("want a blame: %+v", w.stages(v))
	}
	dials := slices.DeleteFunc((*effects)[opened:], func(e voter.Effect) bool { return e.Action != voter.Dial })
	if len(dials) != 1 || dials[0].Leg != protocol.Named {
		t.Errorf("want one dial after the blame, to the office: %+v", dials)
	}
}

// A wallet of version 1 has deposited nothing, so its choices are not fixed yet.
func TestAWalletOfVersion1StillVotes(t *testing.T) {
	w := townOf(t, lanvaleUnder(federation.FirstVersion))
	gone := w.leavesAt(voter.Mixing, voter.Choices{rail: yes})
	w.serve(gone)
	wallet := must.Get(voter.ParseWallet(gone.Wallet))
	wallet.Tokens = slices.DeleteFunc(wallet.Tokens, func(t voter.Token) bool { return t.Referendum != park })
	wallet.Tokens[0].Choice = yes

	back := w.again(gone, voter.Choices{park: no})
	back.Wallet = firstVersion(wallet)
	w.serve(back)
	if w.wantSaved(back); resultOf(back, park).Choice != no || w.count(back, voter.Cast) != 1 || back.Wallet[0] != 4 {
		t.Errorf("got %+v after %+v", back.Results, w.stages(back))
	}
}

// A wallet of version 2 has no fingerprints, for a ballot or a blank.
func TestAWalletOfVersion2StillClaimsItsReceipt(t *testing.T) {
	for _, away := range []time.Duration{0, time.Minute} { // by then the relay needs the spare
		w := townOf(t, lanvaleUnder(federation.FirstVersion))
		gone := w.leavesAt(voter.Mixing, voter.Choices{rail: yes})
		w.serve(gone)
		w.Run(away)
		back := w.again(gone, voter.Choices{rail: no})
		back.Wallet = olderVersion(2, must.Get(voter.ParseWallet(gone.Wallet)))
		effects := w.record(back)
		w.serve(back)
		if w.wantSaved(back); resultOf(back, rail).Choice != yes || sent(*effects, protocol.KindClaim) != 2 || sent(*effects, protocol.KindEnvelope) > 0 {
			t.Errorf("got %+v after %+v", back.Results, w.stages(back))
		}
	}
}
