package voter_test

import (
	"bytes"
	"context"
	"errors"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/timing"
	"referendum/lodging"
	"referendum/protocol"
	"referendum/record"
	"referendum/voter"
)

// askToLodge returns what the voter lodges, by referendum.
func (d *desk) askToLodge(lanes federation.Lanes) map[int]lodging.Lodgement {
	before, lodged := len(d.lodged), map[int]lodging.Lodgement{}
	d.say(protocol.Lodge{Lanes: lanes}.Frame())
	for _, sent := range d.lodged[before:] {
		for i, lane := range slices.Collect(sent.Lanes.All()) {
			lodged[lane] = sent.Each[i]
		}
	}
	return lodged
}

// word returns a majority's word that a lodgement has a position, or is held.
func (d *desk) word(referendum int, g lodging.Lodgement, position int) *record.LodgedReceipt {
	docket := record.NewDocket([]record.Standing{record.NewStanding(d.config.Keys.Lane(referendum), g.Member(), position), {}})
	return docket.Receipt(0, home, d.vote.Majority(home, record.PurposeDocket, docket.Body()).Signatures)
}

func (d *desk) tell(referendum int, g lodging.Lodgement, position int) {
	d.say(protocol.LodgedFrame(d.word(referendum, g, position)))
}

// comeBack starts a visit with other choices and other random numbers.
func (d *desk) comeBack(choices voter.Choices) {
	d.config.Choices, d.config.Rand = choices, nil
	d.visit()
}

// lodger has sent its lodgement for yes in one referendum.
func lodger() (*desk, lodging.Lodgement) {
	d := newDesk()
	d.comeBack(voter.Choices{rail: yes})
	return d, d.askToLodge(1 << rail)[rail]
}

func (d *desk) want(t *testing.T, referendum int, state voter.State, choice int) {
	t.Helper()
	got := d.Results()[referendum]
	if got.State != state || got.Choice != choice || got.Err != nil || got.Receipt.Held() != (state == voter.Held) {
		t.Fatalf("got %+v, want %v and the choice %d", got, state, choice)
	}
	receipts := must.Get(voter.OpenReceipts(d.vote.Manifest, voter.EncodeReceipts(d.vote.Manifest, []voter.Result{got})))
	if shown := must.Get(receipts[0].Choice(d.vote.Manifest)); shown != choice {
		t.Errorf("its file shows the choice %d, want %d", shown, choice)
	}
}

func TestEachLaneHasItsOwnAnswer(t *testing.T) {
	d := newDesk()
	d.comeBack(voter.Choices{rail: yes, park: no, later: yes})
	d.refuse(protocol.Closed, later)
	lodged := d.askToLodge(bothLanes)
	if d.tell(rail, lodged[rail], record.Held); d.Results()[park].State != voter.NotKnown {
		t.Errorf("with one answer: %+v", d.Results())
	}
	d.tell(park, lodged[park], 40)
	d.refuse(protocol.Closed, later)
	d.want(t, rail, voter.Held, yes)
	d.want(t, park, voter.Saved, no)
	if wantRefusal(t, d.Results()[later], protocol.Closed); !d.Done() {
		t.Error("the visit goes on")
	}
}

func TestALodgementIsStoredFirstAndRepeatedExactly(t *testing.T) {
	d, first := lodger()
	sent := slices.IndexFunc(d.effects, func(e voter.Effect) bool { return sends(e, protocol.KindLodgements) })
	if before := d.effects[sent-1]; before.Action != voter.Save || must.Get(voter.ParseWallet(before.Data)).Lodgements[0].Stub != first.Deposit.Stub() {
		t.Fatal("it leaves before the wallet has it")
	}
	for name, interrupt := range map[string]func(){
		"a new leader": func() { d.say(protocol.Frame(protocol.KindAgain, nil)) },
		"a lost line":  d.hangUp,
		"a reload":     d.visit,
	} {
		if interrupt(); !d.join.Lodges || !d.join.Unsure {
			t.Errorf("after %s the join is %+v", name, d.join)
		}
		if again := d.askToLodge(1 << rail)[rail]; !reflect.DeepEqual(again, first) {
			t.Errorf("after %s it has other bytes", name)
		}
	}
}

func TestOnlyAMajorityOfTheOwnOfficeCanSayHeldOrSaved(t *testing.T) {
	for name, forge := range map[string]func(*desk, lodging.Lodgement, int) *record.LodgedReceipt{
		"one replica's": func(d *desk, g lodging.Lodgement, position int) *record.LodgedReceipt {
			r := d.word(rail, g, position)
			r.Statement.Signatures = r.Statement.Signatures[:1]
			return r
		},
		"another office's": func(d *desk, g lodging.Lodgement, position int) *record.LodgedReceipt {
			r := d.word(rail, g, position)
			r.Statement = d.vote.Majority(home+1, record.PurposeDocket, r.Statement.Body)
			return r
		},
		"another voter's": func(d *desk, g lodging.Lodgement, position int) *record.LodgedReceipt {
			g.Credential[0]++
			return d.word(rail, g, position)
		},
		"one with another position": func(d *desk, g lodging.Lodgement, position int) *record.LodgedReceipt {
			r := d.word(rail, g, position)
			r.Position++
			return r
		},
	} {
		for _, position := range []int{record.Held, 7} {
			d, g := lodger()
			door := d.dial.To
			if d.say(protocol.LodgedFrame(forge(d, g, position))); d.Done() || d.Results()[rail].State != voter.NotKnown || d.dial.To == door {
				t.Errorf("after %s word on position %d the voter is at %v, with %+v", name, position, d.dial.To, d.Results())
			}
			d.tell(rail, g, 7)
			d.want(t, rail, voter.Saved, yes)
		}
	}
}

func TestALaterVisitTurnsHeldIntoAReceipt(t *testing.T) {
	for _, choices := range []voter.Choices{nil, {rail: yes}, {rail: no}} {
		d, g := lodger()
		if d.tell(rail, g, record.Held); !d.Done() {
			t.Fatal("a voter whose ballot is held may not leave")
		}
		for _, position := range []int{record.Held, 3} {
			d.comeBack(choices)
			d.want(t, rail, voter.Held, yes)
			if d.say(protocol.Queued{}.Frame()); d.Done() {
				t.Fatal("the voter does not wait for the answer")
			}
			if d.tell(rail, g, position); !d.Done() {
				t.Fatal("the visit goes on")
			}
		}
		d.want(t, rail, voter.Saved, yes)
		if d.comeBack(choices); !d.Done() || len(d.lodged) != 1 {
			t.Error("the voter goes on asking, or has lodged again")
		}
		d.want(t, rail, voter.Saved, yes)
	}
}

func TestAVoterWhoStaysGetsItsReceiptInOneVisit(t *testing.T) {
	d := newDesk()
	d.config.Stay = true
	d.comeBack(voter.Choices{rail: yes})
	g := d.askToLodge(1 << rail)[rail]
	if d.tell(rail, g, record.Held); d.Done() {
		t.Fatal("it has left")
	}
	d.hangUp()
	d.tell(rail, g, record.Held)
	d.tell(rail, g, 0)
	d.want(t, rail, voter.Saved, yes)
}

// The office takes the voter for answered, and some of its answers were lost on the way to the door.
func TestNewsOfAPoolKeepsNoVoterWhoLacksAnAnswer(t *testing.T) {
	for _, answered := range []federation.Lanes{0, 1 << rail, bothLanes} {
		d := newDesk()
		d.config.Stay = true
		d.visit()
		for referendum, g := range d.askToLodge(bothLanes) {
			if answered.Has(referendum) {
				d.tell(referendum, g, record.Held)
			}
		}
		first := d.dial.Link
		for d.now <= timing.Forgotten {
			d.now += timing.LeastBeat
			d.say(protocol.Queued{}.Frame())
			d.event(d.Timer(d.now))
		}
		if asksAgain := d.dial.Link != first; asksAgain != (answered != bothLanes) {
			t.Errorf("with answers in the lanes %b, it asks again: %t", answered, asksAgain)
		}
	}
}

func TestAVoterWhoStaysAsksForALaterQuestionWhenItOpens(t *testing.T) {
	const opens = 5 * time.Second
	d := newDesk()
	d.config.Stay = true
	d.comeBack(voter.Choices{rail: yes, later: no})
	g := d.askToLodge(1 << rail)[rail]
	d.tell(rail, g, record.Held)
	d.say(protocol.Refusal{Code: protocol.NotOpen, RetryAfter: opens, Referenda: []int{later}}.Frame(d.vote.Signer(home, 0)))
	for first := d.dial.Link; d.dial.Link == first && d.now <= opens; {
		d.now += timing.LeastBeat
		d.say(protocol.Queued{}.Frame())
		d.event(d.Timer(d.now))
	}
	if d.now != opens || d.join.Lanes != 1<<rail|1<<later {
		t.Fatalf("at %v it has asked for the lanes %b", d.now, d.join.Lanes)
	}
	d.tell(later, d.askToLodge(1 << later)[later], 0)
	if d.tell(rail, g, 0); !d.Done() || d.Results()[1].State != voter.Saved {
		t.Errorf("it is told %+v", d.Results())
	}
}

func TestAVoterWhoStaysLeavesHerNoticesMeanwhile(t *testing.T) {
	d := newDesk()
	d.config.Stay = true
	d.comeBack(voter.Choices{rail: yes, park: no, later: no})
	g := d.askToLodge(1 << later)[later]
	d.tell(later, g, record.Held)
	for _, referendum := range []int{rail, park} {
		d.refuse(protocol.HardStop, referendum)
		for seen, back := len(d.effects), d.now+2*timing.NoticePatience; d.now < back+timing.NoticePatience; d.now += time.Second {
			d.say(protocol.Queued{}.Frame())
			for d.note(d.Timer(d.now)); seen < len(d.effects); seen++ {
				if e := d.effects[seen]; e.Action == voter.Dial && e.Data[0] == byte(protocol.KindNotice) && d.now > back {
					noted := protocol.Noted{Credential: d.config.Key.Public(), Recorded: must.Get(protocol.ParseNotice(e.Data[1:])).Lanes, Closes: make([]time.Time, 3)}
					d.note(d.Frame(d.now, e.Link, noted.Frame(lanvale.Signer(home, e.To.Replica))))
				}
			}
		}
		if got := d.Results()[referendum]; d.Done() || got.Notice != voter.NoticeRecorded {
			t.Fatalf("the visit is over: %t, and she has %+v", d.Done(), got)
		}
	}
	d.tell(later, g, 0)
	if d.refuse(protocol.HardStop); !d.Done() || slices.ContainsFunc(d.Results(), voter.Result.NeedsChoice) {
		t.Errorf("in the end she has %+v", d.Results())
	}
}

func TestAfterALodgementOnlyASecondedRefusalMeansNotSaved(t *testing.T) {
	for _, held := range []bool{false, true} {
		for _, code := range []protocol.Code{protocol.Stranded, protocol.Cancelled, protocol.Closed} {
			d, g := lodger()
			if held {
				d.tell(rail, g, record.Held)
				d.comeBack(nil)
			}
			for range 2 {
				d.refuse(code, rail)
			}
			if d.Done() || d.Results()[rail].State != voter.NotKnown || (d.Results()[rail].Receipt != nil) != held {
				t.Fatalf("%q from single replicas gave %+v", code, d.Results())
			}
			d.second(code)
			if wantRefusal(t, d.Results()[rail], code); !d.Done() || (d.Results()[rail].Receipt != nil) != held {
				t.Errorf("%q from two gave %+v", code, d.Results())
			}
			if held {
				d.comeBack(nil)
				wantRefusal(t, d.Results()[rail], code)
			}
		}
	}
}

// That the credential has voted is true of the voter's own lodgement too.
func TestServedEndsNoLodgementWithoutAReceipt(t *testing.T) {
	d, g := lodger()
	for range 4 {
		d.second(protocol.Served)
	}
	d.tell(rail, g, 0)
	d.want(t, rail, voter.Saved, yes)
}

func TestTheVoterLearnsWhetherItsRunOrItsLodgementCounted(t *testing.T) {
	for _, runWins := range []bool{true, false} {
		d := newDesk()
		d.offerRun()
		receipts, inRun := d.issued(1<<rail), d.casts(1 << rail)[0].Token
		d.config.Lodge = true
		d.comeBack(voter.Choices{rail: no, park: yes})
		lodged := d.askToLodge(bothLanes)
		if must.Get(voter.ParseWallet(d.wallet)).Lodgements[rail].Secret.Token() == inRun {
			t.Fatal("it lodges the token of its run")
		}
		if d.tell(park, lodged[park], 0); runWins {
			d.give(receipts)
			d.want(t, rail, voter.Saved, yes)
		} else {
			d.tell(rail, lodged[rail], 0)
			d.want(t, rail, voter.Saved, no)
		}
		d.want(t, park, voter.Saved, yes)
		if w := must.Get(voter.ParseWallet(d.wallet)); !d.Done() || len(w.Tokens)+len(w.Others)+len(w.Lodgements) != 2 {
			t.Errorf("the wallet is left with %+v", w)
		}
	}
}

func TestAfterAChangeOfMindTheFirstLodgementInTheLogCounts(t *testing.T) {
	for _, counted := range []int{yes, no} {
		d, first := lodger()
		if d.comeBack(voter.Choices{rail: no}); d.Results()[rail].Choice != yes {
			t.Errorf("before it lodges again: %+v", d.Results())
		}
		sent := []lodging.Lodgement{yes: first, no: d.askToLodge(1 << rail)[rail]}
		for _, choice := range []int{yes, no, yes, no} {
			d.comeBack(voter.Choices{rail: choice})
			if !bytes.Equal(d.askToLodge(1 << rail)[rail].Deposit, sent[choice].Deposit) {
				t.Fatal("a choice has a second lodgement")
			}
		}
		d.tell(rail, sent[counted], 0)
		d.want(t, rail, voter.Saved, counted)
	}
}

func TestAVisitWithoutAChoiceLodgesNothing(t *testing.T) {
	d, _ := lodger()
	d.comeBack(voter.Choices{park: no})
	lodged := d.askToLodge(bothLanes)
	d.tell(park, lodged[park], 0)
	if got := d.Results()[rail]; len(lodged) != 1 || !d.Done() || got.State != voter.NotKnown || !errors.Is(got.Err, voter.ErrNotRecast) {
		t.Errorf("after %d lodgements: %+v", len(lodged), got)
	}
}

func TestTheSecondDeviceIsToldThatTheFirstHasLodged(t *testing.T) {
	_, first := lodger()
	for _, position := range []int{record.Held, 0} {
		d, _ := lodger()
		d.tell(rail, first, position)
		got := d.Results()[rail]
		if wantRefusal(t, got, protocol.Served); !d.Done() || errors.Is(got.Err, voter.ErrHeldElsewhere) != (position == record.Held) {
			t.Errorf("at position %d: %+v", position, got)
		}
	}
}

func TestWhenAVoterAsksToLodge(t *testing.T) {
	void := func(d *desk) {
		d.offerRun()
		d.say(d.void())
		d.say(protocol.Frame(protocol.KindAgain, nil))
	}
	for name, c := range map[string]struct {
		happens func(*desk)
		lodges  bool
	}{
		"it waits":          {func(d *desk) { d.say(protocol.Queued{}.Frame()) }, false},
		"it will not wait":  {func(d *desk) { d.config.Lodge = true; d.visit() }, true},
		"it stops waiting":  {func(d *desk) { d.say(protocol.Queued{}.Frame()); d.event(d.StopWaiting(d.now)) }, true},
		"it stops dialling": {func(d *desk) { d.event(d.StopWaiting(d.now)) }, true},
		"it was too late":   {func(d *desk) { d.offerRun(); d.say(protocol.Frame(protocol.KindAgain, []byte(protocol.TooLate))) }, true},
		"one void run":      {void, false},
		"two void runs":     {func(d *desk) { void(d); void(d) }, true},
	} {
		d := newDesk()
		if c.happens(d); d.join.Lodges != c.lodges {
			t.Errorf("%s: it asks to lodge: %t", name, d.join.Lodges)
		}
	}
}

func TestVoteStopsWaitingWhenItIsToldTo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, stop, stopAt := newDesk().config, make(chan struct{}), time.Now().Add(time.Minute)
		config.StopWaiting = stop
		time.AfterFunc(time.Minute, func() { close(stop) })
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		var lodges atomic.Bool
		office := darkOffice(func(join protocol.Join) {
			if lodges.Store(join.Lodges); join.Lodges == time.Now().Before(stopAt) {
				t.Errorf("%v after the voter was to stop waiting, its join is %+v", time.Since(stopAt), join)
			}
		})
		if _, err := voter.Vote(ctx, config, office, new(voter.Memory), nil); !errors.Is(err, context.DeadlineExceeded) || !lodges.Load() {
			t.Errorf("the visit ended with %v, and had asked to lodge: %t", err, lodges.Load())
		}
	})
}

func TestKeptReceiptsNeverGoBackToHeld(t *testing.T) {
	d, g := lodger()
	store := &voter.Memory{Wallet: d.wallet}
	d.tell(rail, g, record.Held)
	held := d.Results()[rail].Receipt
	d.visit()
	d.tell(rail, g, 0)
	must.Do(d.config.KeepReceipts(store, []*record.Receipt{held, d.Results()[rail].Receipt, held}))
	d.wallet = store.Wallet
	d.visit()
	d.want(t, rail, voter.Saved, yes)
}

// lodgersWallet has a lodgement that is held, and one without an answer.
func lodgersWallet() []byte {
	d := newDesk()
	d.tell(rail, d.askToLodge(bothLanes)[rail], record.Held)
	return d.wallet
}

// FuzzLodgingFrames sends two frames to a voter who has lodged.
func FuzzLodgingFrames(f *testing.F) {
	d, g := lodger()
	unsigned := d.word(rail, g, 0)
	unsigned.Statement.Signatures = unsigned.Statement.Signatures[:1]
	f.Add(protocol.Lodge{Lanes: 1}.Frame(), protocol.LodgedFrame(unsigned))
	f.Add(protocol.Queued{}.Frame(), protocol.Lodge{Lanes: 1 << 31}.Frame())
	f.Fuzz(func(t *testing.T, first, second []byte) {
		s := must.Get(voter.NewSession(d.config, d.wallet))
		s.Start(0)
		s.Frame(0, 1, first)
		if s.Frame(0, 1, second); s.Done() || s.Results()[rail].State != voter.NotKnown {
			t.Errorf("frames that no majority signed gave %+v", s.Results())
		}
	})
}
