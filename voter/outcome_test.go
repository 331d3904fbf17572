package voter_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/voter"
)

// An office that gets a second vector for a ballot that it has read can subtract
// one batch from the other.
func TestAnotherVectorGoesOnlyOnAProof(t *testing.T) {
	const none, onlyRail, onlyPark federation.Lanes = 0, 1 << rail, 1 << park
	otherRun := shuffle.RunID{9}
	void := func(spoil func(*desk, *protocol.Void)) func(*desk) []byte {
		return func(d *desk) []byte {
			v := voidOf(home, d.run)
			spoil(d, &v)
			return v.Frame()
		}
	}
	issued := func(lanes federation.Lanes, spoil func(*desk, *protocol.Mixed)) func(*desk) []byte {
		return func(d *desk) []byte {
			x := d.issued(lanes)
			spoil(d, x)
			return x.Frame()
		}
	}
	refusal := func(code protocol.Code) func(*desk) []byte {
		return func(*desk) []byte { return protocol.Refusal{Code: code}.Frame(lanvale.Signer(home, 0)) }
	}
	for name, c := range map[string]struct {
		want  federation.Lanes
		frame func(*desk) []byte
	}{
		"the escrow key's secret":        {bothLanes, func(d *desk) []byte { return protocol.Frame(protocol.KindJammed, d.escrow[:]) }},
		"the relay leaves the voter out": {bothLanes, func(d *desk) []byte { return d.mixed(runsRelay, d.run, others(), bothLanes).Frame() }},
		"the relay leaves a lane out":    {onlyPark, func(d *desk) []byte { return d.issued(onlyRail).Frame() }},
		"a countersigned void":           {bothLanes, func(d *desk) []byte { return voidOf(home, d.run).Frame() }},

		"receipts":              {none, func(d *desk) []byte { return d.issued(bothLanes).Frame() }},
		"a place in the queue":  {none, func(*desk) []byte { return protocol.Queued{}.Frame() }},
		"a call to join again":  {none, func(*desk) []byte { return protocol.Frame(protocol.KindAgain, nil) }},
		"a passing refusal":     {none, refusal(protocol.TimedOut)},
		"a final refusal":       {none, refusal(protocol.Stranded)},
		"another secret":        {none, func(*desk) []byte { return protocol.Frame(protocol.KindJammed, make([]byte, 32)) }},
		"a secret that is cut":  {none, func(d *desk) []byte { return protocol.Frame(protocol.KindJammed, d.escrow[1:]) }},
		"another relay's word":  {none, func(d *desk) []byte { return d.mixed(0, d.run, others(), bothLanes).Frame() }},
		"a word on another run": {none, func(d *desk) []byte { return d.mixed(runsRelay, otherRun, others(), bothLanes).Frame() }},
		"members that the office changed": {none, issued(bothLanes, func(_ *desk, x *protocol.Mixed) {
			x.Members, x.Receipts = others(), nil
		})},
		"lanes that the office changed": {none, issued(bothLanes, func(d *desk, x *protocol.Mixed) {
			x.Lanes, x.Receipts = onlyRail, d.issued(onlyRail).Receipts
		})},
		"no receipts":                {none, issued(bothLanes, func(_ *desk, x *protocol.Mixed) { x.Receipts = nil })},
		"receipts that lack a lane":  {none, issued(bothLanes, func(d *desk, x *protocol.Mixed) { x.Receipts = d.issued(onlyRail).Receipts })},
		"receipts that lack a leaf":  {none, issued(bothLanes, func(d *desk, x *protocol.Mixed) { x.Receipts = receiptsOf(lanvale, home, d.run, bothLanes) })},
		"a void of another run":      {none, func(*desk) []byte { return voidOf(home, otherRun).Frame() }},
		"another office's void":      {none, func(d *desk) []byte { return voidOf(home+1, d.run).Frame() }},
		"a void with no countersign": {none, void(func(_ *desk, v *protocol.Void) { v.By = nil })},
		"a void by one replica":      {none, void(func(_ *desk, v *protocol.Void) { v.Statement.Signatures = v.Statement.Signatures[:1] })},
		"another void's countersign": {none, void(func(_ *desk, v *protocol.Void) { v.By = voidOf(home, otherRun).By })},
		"the office's own countersign": {none, void(func(_ *desk, v *protocol.Void) {
			v.By.Signature = shuffle.SignAsRelay(lanvale.Signer(home, 0), home, protocol.PurposeCountersign, v.Statement.Body).Signature
		})},
		"a countersign for another office": {none, void(func(_ *desk, v *protocol.Void) {
			v.By.Signature = shuffle.SignAsRelay(relaySigner(0), home+1, protocol.PurposeCountersign, v.Statement.Body).Signature
		})},
	} {
		// A reload may come before the frame, after it, or not at all.
		for reload := range 3 {
			d := newDesk()
			if d.offerRun() != bothLanes {
				t.Fatal("the voter sent no first vector")
			}
			if reload == 1 {
				d.visit()
			}
			if d.say(c.frame(d)); reload == 2 {
				d.visit()
			}
			if got := d.offerRun(); got != c.want {
				t.Errorf("%s, reload %d: another vector in lanes %b, want %b", name, reload, got, c.want)
			}
		}
	}
}

func TestReceiptsCountOnlyFromTheMajorityOfTheRun(t *testing.T) {
	for name, spoil := range map[string]func(*desk, *protocol.Mixed){
		"one replica's": func(_ *desk, x *protocol.Mixed) { x.Receipts.Signatures = x.Receipts.Signatures[:1] },
		"another office's": func(d *desk, x *protocol.Mixed) {
			x.Receipts = receiptsOf(lanvale, home+1, d.run, bothLanes, d.casts(bothLanes)...)
		},
		"another run's": func(d *desk, x *protocol.Mixed) {
			x.Receipts = receiptsOf(lanvale, home, shuffle.RunID{9}, bothLanes, d.casts(bothLanes)...)
		},
	} {
		d := newDesk()
		d.offerRun()
		x := d.issued(bothLanes)
		spoil(d, x)
		if d.say(x.Frame()); d.Done() || d.Results()[rail].State != voter.NotKnown {
			t.Errorf("%s gave %+v", name, d.Results())
		}
		if d.say(d.issued(bothLanes).Frame()); !d.Done() || d.Results()[rail].State != voter.Saved {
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
	control := func(d *desk, x *protocol.Mixed) {
		if len(x.Receipts.Leaves) < x.Lanes.Len() {
			d.hangUp()
			return
		}
		d.say(x.Frame())
	}
	usual := func(d *desk, x *protocol.Mixed) { d.say(x.Frame()) }
	for name, lanes := range map[string]federation.Lanes{"in its last run": bothLanes, "with another run due": 1 << rail} {
		follow := func(client func(*desk, *protocol.Mixed), drop bool) (*desk, []string) {
			d := newDesk()
			d.offerRun()
			x := d.issued(lanes)
			if drop {
				x.Receipts = receiptsOf(lanvale, home, d.run, lanes, d.casts(lanes)[1:]...)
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
		x.Receipts = receiptsOf(lanvale, home, d.run, bothLanes, append(d.casts(bothLanes), record.Ballot{Token: sig.Random(d.rand)})...)
		x.Receipts.Leaves[leaf][0] ^= 1
		if d.say(x.Frame()); d.Done() {
			t.Errorf("with leaf %d damaged, the voter does not ask again", leaf)
		}
		return onTheWire(d.effects)
	}
	if !slices.Equal(follow(0), follow(1)) || !slices.Equal(follow(1), follow(2)) {
		t.Error("the voter shows which leaves are its own")
	}
}

func TestRepeatedVoidsEndTheVisitButNotTheRightToVote(t *testing.T) {
	d := newDesk()
	for !d.Done() && len(d.vectors) < 20 && d.offerRun() != 0 {
		d.say(voidOf(home, d.run).Frame())
	}
	if got := d.Results()[rail]; len(d.vectors) != 5 || got.State != voter.NotSaved || !errors.Is(got.Err, voter.ErrVoided) || d.offerRun() != 0 {
		t.Fatalf("after %d voids: %+v", len(d.vectors), got)
	}
	d.visit()
	d.offerRun()
	if d.say(d.issued(bothLanes).Frame()); !d.Done() || d.Results()[rail].State != voter.Saved {
		t.Errorf("on the next visit: %+v", d.Results())
	}
}

func TestAChoiceIsFixedOnlyWhileItsBallotMayCount(t *testing.T) {
	d := newDesk()
	d.offerRun()
	d.config.Choices = voter.Choices{rail: no}
	if d.visit(); d.Results()[rail].Choice != yes {
		t.Errorf("with the run's end unknown: %+v", d.Results())
	}
	d.say(voidOf(home, d.run).Frame())
	d.offerRun()
	if casts := d.casts(bothLanes); len(casts) != 2 || choiceOf(casts[rail]) != no || choiceOf(casts[park]) != no {
		t.Errorf("after a void it cast %+v", casts)
	}
}

func TestAQuestionThatIsLeftOutGetsNoBallot(t *testing.T) {
	d := newDesk()
	d.config.Choices = voter.Choices{park: yes}
	if d.visit(); d.offerRun() != 1<<park {
		t.Errorf("the voter sent a vector in lanes %b", d.vectors[0].Lanes)
	}
}
