package voter_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/voter"
)

// A leader can say that a run gave nothing, and have it counted all the same.
func TestReceiptsOfAnEarlierRunStillCount(t *testing.T) {
	for name, word := range map[string]func(*desk) []byte{
		"void":     (*desk).void,
		"too late": func(*desk) []byte { return protocol.Frame(protocol.KindAgain, []byte(protocol.TooLate)) },
		"again":    func(*desk) []byte { return protocol.Frame(protocol.KindAgain, nil) },
	} {
		// A reload may come after the word, after the rerun, or not at all.
		for reload := range 3 {
			d := newDesk()
			d.offerRun()
			first := d.issued(bothLanes)
			if d.say(word(d)); reload == 1 {
				d.visit()
			}
			if d.join.Lodges {
				d.say(protocol.Lodge{Lanes: bothLanes}.Frame())
			} else {
				d.offerRun()
			}
			if len(d.answers)+len(d.lodged) != 2 {
				t.Fatalf("%s, reload %d: the voter does not answer again", name, reload)
			}
			if reload == 2 {
				d.visit()
			}
			d.give(first)
			if got := d.Results()[park]; !d.Done() || got.State != voter.Saved || got.Receipt.Cast.Run != first.Run {
				t.Errorf("%s, reload %d: %+v", name, reload, got)
			}
		}
	}
}

// The next invitation may overtake the word that a run is void.
func TestAVoidEndsOnlyTheRunThatItNames(t *testing.T) {
	d := newDesk()
	d.offerRun()
	late := d.void()
	d.offerRun()
	d.say(late)
	if run, unsettled := must.Get(voter.ParseWallet(d.wallet)).Unsettled(); !unsettled || run != d.run {
		t.Error("the voter gave up a run that may count")
	}
	d.say(d.void())
	if _, unsettled := must.Get(voter.ParseWallet(d.wallet)).Unsettled(); unsettled {
		t.Error("the voter still counts on a void run")
	}
}

// unnoted returns a wallet as 0.7.0 left it if the device died just as its answer had left.
func unnoted(saved []byte) []byte {
	w := must.Get(voter.ParseWallet(saved))
	for _, t := range w.Tokens {
		t.Run, t.Position = shuffle.RunID{}, 0
		w.Others = append(w.Others, t)
	}
	w.Tokens = nil
	return w.Encode()
}

// lostAnswers are the wallets that a voter may have after an answer that counts.
var lostAnswers = map[string]func(*desk){
	"its end unheard":  func(*desk) {},
	"called void":      func(d *desk) { d.say(d.void()) },
	"unnoted by 0.7.0": func(d *desk) { d.wallet = unnoted(d.wallet) },
}

func TestEveryVisitAsksAboutAllThatMayCount(t *testing.T) {
	for name, lose := range lostAnswers {
		for _, choices := range []voter.Choices{nil, {park: yes}, {rail: no, park: yes}} {
			d := newDesk()
			d.offerRun()
			receipts := d.issued(bothLanes)
			lose(d)
			d.config.Choices, d.config.Rand = choices, nil
			if got := must.Get(voter.NewSession(d.config, d.wallet)).Results(); len(got) != 2 || got[rail].State != voter.NotKnown {
				t.Fatalf("%s, with %v: before its start the visit says %+v", name, choices, got)
			}
			for range 20 { // that reach no door
				d.visit()
			}
			if !d.join.Unsure || d.join.Lanes != bothLanes {
				t.Fatalf("%s, with %v: the voter does not ask for its receipts", name, choices)
			}
			if d.give(receipts); !d.Done() || d.Results()[rail].State != voter.Saved || d.Results()[rail].Choice != yes {
				t.Errorf("%s, with %v: the voter is told %+v", name, choices, d.Results())
			}
		}
	}
}

func TestAPlaceInLineIsNoProofThatABallotDoesNotCount(t *testing.T) {
	for name, lose := range lostAnswers {
		d := newDesk()
		d.offerRun()
		lose(d)
		d.visit()
		if d.say(protocol.Queued{}.Frame()); d.Results()[rail].State != voter.NotKnown {
			t.Errorf("%s: %+v", name, d.Results())
		}
		for range 2 {
			d.second(protocol.Closed)
		}
		if wantRefusal(t, d.Results()[rail], protocol.Closed); !d.Done() {
			t.Errorf("%s: a seconded refusal does not end the visit", name)
		}
	}
}

func TestAVoterWhoHasSentNoAnswerKnowsThatNothingCounts(t *testing.T) {
	d := newDesk()
	d.say(protocol.Ticket{Asked: 1}.Frame())
	if d.visit(); d.join.Unsure || d.Results()[rail].State != voter.NotSaved {
		t.Errorf("the voter is told %+v", d.Results())
	}
}

func TestAnEarlierChoiceIsNeverCastAnew(t *testing.T) {
	for _, queued := range []bool{true, false} {
		for _, choices := range []voter.Choices{nil, {park: yes}} {
			d := newDesk()
			d.offerRun()
			d.config.Choices, d.config.Rand = choices, nil
			d.visit()
			if d.say(d.void()); queued {
				d.say(protocol.Queued{}.Frame())
			}
			want := federation.Lanes(len(choices)) << park
			if queued && want != 0 && d.join.Lanes != want {
				t.Errorf("the voter stays in line for the lanes %b", d.join.Lanes)
			}
			if lanes := d.offerRun(); lanes != want {
				t.Fatalf("with %v it answers in the lanes %b", choices, lanes)
			} else if lanes != 0 {
				d.give(d.issued(lanes))
			}
			if got := d.Results()[rail]; !d.Done() || got.State != voter.NotKnown || !errors.Is(got.Err, voter.ErrNotRecast) {
				t.Errorf("with %v: %+v", choices, got)
			}
		}
	}
}

func TestNothingPreparedAnswersTwice(t *testing.T) {
	d := newDesk()
	d.config.Rand = nil // or each visit would draw the same
	promised := map[shuffle.Promise]bool{}
	for step := range 12 {
		if step%2 == 0 { // a wallet answers only two runs
			d.wallet = nil
		}
		if step%4 != 1 {
			d.visit()
		}
		if d.offer == nil {
			d.say(protocol.Frame(protocol.KindAgain, nil))
		}
		if promised[d.offer.Promise] {
			t.Fatalf("step %d offers what has answered before", step)
		}
		promised[d.offer.Promise] = true
		d.offerRun()
		d.say(d.void())
	}
	if len(d.answers) != 12 {
		t.Errorf("%d answers", len(d.answers))
	}
}

// A leader counts a voter's second run, calls it void, and has the voter answer as many more as it will.
func TestARunThatCountsHasItsReceiptAfterAnyNumberOfFalseVoids(t *testing.T) {
	for _, voids := range []int{9, 12, 80} {
		d := newDesk()
		d.config.Rand = nil
		var counted *record.Receipts
		for run := range voids {
			d.visit()
			if d.offerRun(); run == 1 {
				counted = d.issued(bothLanes)
			}
			d.say(d.void())
		}
		d.visit()
		d.give(counted)
		if got := d.Results()[rail]; !d.Done() || got.State != voter.Saved || got.Receipt.Cast.Run != counted.Run {
			t.Errorf("after %d false voids: %+v", voids, got)
		}
		if len(d.answers) != 2 {
			t.Errorf("the voter answered %d of %d runs, and should lodge after two", len(d.answers), voids)
		}
	}
}

func TestAPreparedVoterOffersItsNextRunWithItsAnswer(t *testing.T) {
	d := newDesk()
	p := voter.NewPreparation(d.config, rail, park)
	for _, choices := range []voter.Choices{nil, {rail: no}, d.config.Choices} {
		for p.Choose(choices); p.Step(); {
		}
	}
	d.config.Preparation, d.wallet = p, nil
	d.visit()
	if d.offerRun(); d.offer == nil || choiceOf(d.casts(bothLanes)[rail]) != yes {
		t.Fatal("it makes no next offer, or casts a choice that it had changed")
	}
	d.say(d.void())
	if d.offerRun() != bothLanes || d.offer != nil || choiceOf(d.casts(bothLanes)[rail]) != yes {
		t.Fatal("its rerun should need no join, and wait for no third offer")
	}
}

// One replica can show a voter whom it has cut the true receipts of that run.
func TestReceiptsOfARunThatLeftTheVoterOutEndNothing(t *testing.T) {
	d := newDesk()
	d.offerRun()
	bundle := record.NewBundle(d.run, bothLanes, others())
	d.give(&record.Receipts{Bundle: bundle, Signatures: lanvale.Majority(home, record.PurposeReceipt, bundle.Body()).Signatures})
	if d.Done() || d.offerRun() != bothLanes {
		t.Errorf("the voter gives up: %+v", d.Results())
	}
}

func TestReceiptsCountOnlyFromTheMajorityOfTheRun(t *testing.T) {
	for name, spoil := range map[string]func(*desk, *record.Receipts){
		"one replica's": func(_ *desk, x *record.Receipts) { x.Signatures = x.Signatures[:1] },
		"another office's": func(d *desk, x *record.Receipts) {
			*x = *receiptsOf(lanvale, home+1, d.run, bothLanes, d.casts(bothLanes)...)
		},
		"another run's": func(d *desk, x *record.Receipts) {
			*x = *receiptsOf(lanvale, home, shuffle.RunID{9}, bothLanes, d.casts(bothLanes)...)
		},
	} {
		d := newDesk()
		d.offerRun()
		x := d.issued(bothLanes)
		spoil(d, x)
		if d.give(x); d.Done() || d.Results()[rail].State != voter.NotKnown {
			t.Errorf("%s gave %+v", name, d.Results())
		}
		if d.give(d.issued(bothLanes)); !d.Done() || d.Results()[rail].State != voter.Saved {
			t.Errorf("after %s, the true ones gave %+v", name, d.Results())
		}
	}
}

// onTheWire returns all that an office can see of some effects, with any wait before them.
func onTheWire(effects []voter.Effect) (seen []string) {
	for _, e := range effects {
		if e.Action != voter.Save && e.Action != voter.Report {
			seen = append(seen, fmt.Sprint(e.Action, e.Link, e.To, e.At, string(e.Data)))
		}
	}
	return seen
}

// An office leaves one ballot out of the receipts, and watches who reacts.
func TestAVoterIsAlikeOnTheWireWithOrWithoutItsLeaf(t *testing.T) {
	// The control hangs up and asks again unless it finds its leaves.
	control := func(d *desk, x *record.Receipts) {
		if len(x.Leaves) < x.Lanes.Len() {
			d.hangUp()
			return
		}
		d.give(x)
	}
	usual := func(d *desk, x *record.Receipts) { d.give(x) }
	for name, lanes := range map[string]federation.Lanes{"in its last run": bothLanes, "with another run due": 1 << rail} {
		follow := func(client func(*desk, *record.Receipts), drop bool) (*desk, []string) {
			d := newDesk()
			d.offerRun()
			x := d.issued(lanes)
			if drop {
				*x = *receiptsOf(lanvale, home, d.run, lanes, d.casts(lanes)[1:]...)
			}
			client(d, x)
			d.note(d.Timer(d.now + time.Hour))
			d.visit()
			d.offerRun()
			return d, onTheWire(d.effects)
		}
		kept, with := follow(usual, false)
		dropped, without := follow(usual, true)
		if !slices.Equal(with, without) {
			t.Errorf("%s: the voter gives itself away", name)
		}
		if got := dropped.Results()[rail]; kept.Results()[rail].State != voter.Saved || got.State == voter.Saved || !errors.Is(got.Err, voter.ErrNoReceipt) {
			t.Errorf("%s: the voter is told %+v", name, got)
		}
		if _, asked := follow(control, true); slices.Equal(with, asked) {
			t.Errorf("%s: the control does not give itself away", name)
		}
	}
}

// One replica cannot sign for other leaves, but it can damage one on its way.
func TestADamagedLeafLooksAlikeWhoeverOwnsIt(t *testing.T) {
	follow := func(leaf int) []string {
		d := newDesk()
		d.offerRun()
		x := d.issued(bothLanes)
		*x = *receiptsOf(lanvale, home, d.run, bothLanes, append(d.casts(bothLanes), record.Ballot{Token: sig.Random(d.rand)})...)
		x.Leaves[leaf][0] ^= 1
		if d.give(x); d.Done() {
			t.Errorf("with leaf %d damaged, the voter does not ask again", leaf)
		}
		return onTheWire(d.effects)
	}
	if !slices.Equal(follow(0), follow(1)) || !slices.Equal(follow(1), follow(2)) {
		t.Error("the voter shows which leaves are its own")
	}
}

func TestAChoiceIsFixedOnlyWhileItsBallotMayCount(t *testing.T) {
	d := newDesk()
	d.offerRun()
	d.config.Choices = voter.Choices{rail: no, park: no}
	if d.visit(); d.Results()[rail].Choice != yes {
		t.Errorf("with the run's end unknown: %+v", d.Results())
	}
	d.say(d.void())
	d.offerRun()
	if casts := d.casts(bothLanes); len(casts) != 2 || choiceOf(casts[rail]) != no || choiceOf(casts[park]) != no {
		t.Errorf("after a void it cast %+v", casts)
	}
}

func TestAQuestionThatIsLeftOutGetsNoBallot(t *testing.T) {
	d := newDesk()
	d.config.Choices = voter.Choices{park: yes}
	if d.visit(); d.offerRun() != 1<<park {
		t.Errorf("the voter answered in lanes %b", d.answers[0].Lanes)
	}
}

func TestASlowDevicePreparesItsNextRunBitByBitWhileItWaits(t *testing.T) {
	for steps, prepared := range map[int]bool{1: false, 40: true} {
		d := newDesk()
		d.config.Work, d.wallet = 10*time.Millisecond, nil
		d.visit()
		d.say(protocol.Ticket{}.Frame())
		for range steps {
			d.now += d.config.Work
			d.event(d.Timer(d.now))
		}
		if d.offerRun(); (d.offer != nil) != prepared {
			t.Errorf("after %d steps its next offer is %v", steps, d.offer)
		}
	}
}
