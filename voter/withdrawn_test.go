package voter_test

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"referendum/api"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation"
	"referendum/protocol"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/voter"
	"referendum/voter/native"
)

// A heldVoter is the first resident of a village, whose yes is held.
type heldVoter struct {
	*town
	wallet   []byte
	receipts string // their file
	desk     *recordtest.Desk
}

func newHeldVoter(t *testing.T) *heldVoter {
	h := &heldVoter{town: newVillage(t), desk: recordtest.NewDesk(lanvale, home, 0), receipts: filepath.Join(t.TempDir(), "receipts")}
	if got := h.visit(voter.Choices{rail: yes}); got.State != voter.Held {
		t.Fatalf("the first visit gave %+v", got)
	}
	return h
}

func (h *heldVoter) visit(choices voter.Choices) voter.Result {
	h.t.Helper()
	v := h.add(func(p *simulation.Plan) { p.Place, p.Choices, p.LeavesHeld = 0, choices, true })
	if v.Wallet = h.wallet; !h.RunUntil(5*time.Second, func() bool { return v.Done }) {
		h.t.Fatal("the visit does not end: ", h.Err())
	}
	h.wallet = v.Wallet
	config := must.Get(voter.NewConfig(h.Manifest, lanvale.Credentials[home][0]))
	if err := cmp.Or(native.CheckReceiptsFile(h.Manifest, h.receipts, must.Get(voter.ParseWallet(h.wallet))),
		native.WriteOwnReceipts(&config, h.receipts, voter.EncodeReceipts(h.Manifest, v.Results))); err != nil {
		h.t.Error(err)
	}
	return resultOf(v, rail)
}

func (h *heldVoter) order(order *record.Order) {
	h.t.Helper()
	var done bool
	var err error
	for range 2 {
		leader := h.Leader(home)
		leader.Turn(func() { done, err = simulation.NodeOn(leader).Order(order) })
		h.Run(time.Second)
	}
	if !done {
		h.t.Fatal("the order is not carried out: ", err)
	}
	h.CarriedOut(order)
}

func (h *heldVoter) cancel(cause record.Cause) {
	h.order(h.desk.Cancellation(0, record.Cancellation{Cause: cause}))
}

// offline returns what the wallet says while no office answers.
func (h *heldVoter) offline() voter.Result {
	config := must.Get(voter.NewConfig(h.Manifest, lanvale.Credentials[home][0]))
	return must.Get(voter.NewSession(config, h.wallet)).Results()[0]
}

func TestNoBallotIsCalledHeldOnceAnOrderHasWithdrawnIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		order func(*heldVoter)
		state voter.State
	}{
		"paper":         {func(h *heldVoter) { h.cancel(record.Paper) }, voter.NotSaved},
		"a death":       {func(h *heldVoter) { h.cancel(record.Died) }, voter.NotKnown},
		"another cause": {func(h *heldVoter) { h.cancel(record.Other) }, voter.NotKnown},
		"the vote's withdrawal": {func(h *heldVoter) {
			h.order(recordtest.Signed(lanvale, must.Get(record.NewWithdrawal(h.Manifest, home, record.Withdrawal{Reason: "A misprint"}))))
		}, voter.NotSaved},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHeldVoter(t)
			c.order(h)
			for _, choices := range []voter.Choices{nil, {rail: yes}, {rail: no}} {
				got := h.visit(choices)
				if refusal, _ := errors.AsType[protocol.Refusal](got.Err); got.State != c.state || refusal.Code != protocol.Cancelled || got.Receipt == nil {
					t.Errorf("a visit with %v gave %+v", choices, got)
				}
			}
			if got := h.offline(); got.State != c.state {
				t.Errorf("the wallet says %+v", got)
			}
		})
	}
}

func TestAReinstatedVoterCastsHerLastChoice(t *testing.T) {
	t.Parallel()
	for variant := range 16 {
		choice, asksBefore, asksAfter, floorReached := variant&1, variant&2 != 0, variant&4 != 0, variant&8 != 0
		h, want := newHeldVoter(t), voter.Held
		if h.cancel(record.Died); asksBefore {
			h.visit(nil)
		}
		if h.order(h.desk.Reinstatement(0, 0)); floorReached {
			h.FillPool(home, 0, 0)
			h.Run(time.Second)
			want = voter.Saved
		}
		if asksAfter {
			if got := h.visit(nil); got.State != voter.NotKnown || !errors.Is(got.Err, voter.ErrNoLongerHeld) {
				t.Errorf("variant %d: a visit without a choice gave %+v", variant, got)
			}
		}
		if got := h.visit(voter.Choices{rail: choice}); got.State != want || got.Choice != choice || must.Get(got.Receipt.Choice(h.Manifest)) != choice {
			t.Errorf("variant %d: the choice %d gave %+v", variant, choice, got)
		}
	}
}

func TestAHeldVotersUnansweredChoiceIsKept(t *testing.T) {
	t.Parallel()
	config := must.Get(voter.NewConfig(lanvale.Manifest, lanvale.Credentials[home][0]))
	config.Choices = voter.Choices{rail: yes}
	h, wallet := newHeldVoter(t), filepath.Join(t.TempDir(), "wallet")
	must.Do(os.WriteFile(wallet+".choices", config.EncodeChoices(), 0o600))
	for answered, results := range [][]voter.Result{must.Get(voter.NewSession(config, h.wallet)).Results(), {h.visit(config.Choices)}} {
		native.DropChoices(wallet, results)
		if _, err := os.Stat(wallet + ".choices"); (err != nil) != (answered == 1) {
			t.Errorf("a visit gave %+v, and of her choices: %v", results[0], err)
		}
	}
}

func TestNoBallotIsCalledHeldAtAnOfficeThatRunsAnotherVote(t *testing.T) {
	t.Parallel()
	s := must.Get(voter.NewSession(must.Get(voter.NewConfig(lanvale.Manifest, lanvale.Credentials[home][0])), newHeldVoter(t).wallet))
	for effects := s.Start(0); len(effects) > 0; effects = effects[1:] {
		if effects[0].Action == voter.Dial {
			effects = slices.Concat(effects, s.Closed(time.Millisecond, effects[0].Link, api.ErrOtherVote))
		}
	}
	if got := s.Results()[0]; !s.Done() || got.State != voter.NotKnown || !errors.Is(got.Err, api.ErrOtherVote) {
		t.Errorf("got %+v", got)
	}
}

func TestANoticeIsSentAgainThoughTheWalletHasTheRefusal(t *testing.T) {
	t.Parallel()
	wallet := must.Get(voter.ParseWallet(newHeldVoter(t).wallet))
	wallet.Lodgements[0].Refused = protocol.Unheard
	wallet.Attempts = []voter.Attempt{{Referendum: rail, Notice: voter.NoticeUnconfirmed}}
	config := must.Get(voter.NewConfig(lanvale.Manifest, lanvale.Credentials[home][0]))
	config.Choices = voter.Choices{rail: yes}
	if !slices.ContainsFunc(must.Get(voter.NewSession(config, wallet.Encode())).Start(0), func(e voter.Effect) bool {
		kind, _ := protocol.Split(e.Data)
		return e.Action == voter.Dial && kind == protocol.KindNotice
	}) {
		t.Error("no notice is sent")
	}
}

func TestAReinstatedVotersUnansweredChoiceIsKept(t *testing.T) {
	t.Parallel()
	h := newHeldVoter(t)
	h.cancel(record.Died)
	h.order(h.desk.Reinstatement(0, 0))
	h.visit(nil)
	if must.Get(voter.ParseWallet(h.wallet)).Lodgements[0].UnderWay() {
		t.Error("the withdrawn ballot passes for one on its way, so she cannot stop another")
	}
	config, wallet := must.Get(voter.NewConfig(h.Manifest, lanvale.Credentials[home][0])), filepath.Join(t.TempDir(), "wallet")
	config.Choices = voter.Choices{rail: no}
	results := must.Get(voter.NewSession(config, h.wallet)).Results()
	must.Do(os.WriteFile(wallet+".choices", config.EncodeChoices(), 0o600))
	native.DropChoices(wallet, results)
	if _, err := os.Stat(wallet + ".choices"); err != nil || results[0].Choice != no {
		t.Errorf("a visit that reached nobody gave %+v, and of her choices: %v", results[0], err)
	}
}

func TestAWithdrawnStatementKeepsNoReceiptOutOfItsFile(t *testing.T) {
	t.Parallel()
	h := newHeldVoter(t)
	v := h.add(func(p *simulation.Plan) { p.Place, p.Choices, p.LeavesHeld = 0, voter.Choices{park: yes}, true })
	h.Run(5 * time.Second)
	later := voter.EncodeReceipts(h.Manifest, v.Results)
	for place, mine := range []bool{false, true} {
		config := must.Get(voter.NewConfig(h.Manifest, lanvale.Credentials[home][1-place]))
		if err := native.WriteOwnReceipts(&config, h.receipts, later); (err == nil) != mine {
			t.Errorf("the statement is the voter's: %v, and: %v", mine, err)
		}
	}
	if all := must.Get(voter.OpenReceipts(h.Manifest, must.Get(os.ReadFile(h.receipts)))); len(all) != 2 {
		t.Errorf("the file has %d receipts", len(all))
	}
}

func TestAWithdrawnStatementIsNotCopiedOverALaterOne(t *testing.T) {
	t.Parallel()
	h := newHeldVoter(t)
	withdrawn := must.Get(os.ReadFile(h.receipts))
	h.cancel(record.Died)
	h.order(h.desk.Reinstatement(0, 0))
	h.visit(voter.Choices{rail: no})
	if native.WriteReceipts(h.Manifest, h.receipts, withdrawn) == nil {
		t.Error("the statement of the ballot that is held is gone")
	}
}

// A leader that has been deposed may repeat the word that it holds a ballot which is gone.
func TestNoHeldBallotMakesAWalletDropAnother(t *testing.T) {
	t.Parallel()
	h := newHeldVoter(t)
	h.cancel(record.Died)
	h.order(h.desk.Reinstatement(0, 0))
	h.add(func(p *simulation.Plan) { p.Place, p.Choices, p.LeavesHeld = 0, voter.Choices{rail: no}, true })
	h.Run(5 * time.Second)
	if got := h.visit(nil); !errors.Is(got.Err, voter.ErrHeldElsewhere) || got.State == voter.Held || got.Receipt == nil {
		t.Errorf("while the other is held: %+v", got)
	}
	v := h.add(func(p *simulation.Plan) { p.Place, p.Choices = 0, nil }) // she stays for the final answer
	v.Wallet = h.wallet
	h.Run(5 * time.Second)
	h.FillPool(home, 0, 0)
	if h.Run(10 * time.Second); resultOf(v, rail).State != voter.NotSaved {
		t.Errorf("once the other is saved: %+v", v.Results)
	}
}

func TestAWithdrawnBallotIsNotSavedOnceAnotherDeviceHasShuffled(t *testing.T) {
	t.Parallel()
	h := newHeldVoter(t)
	h.cancel(record.Died)
	h.order(h.desk.Reinstatement(0, 0))
	h.FillPool(home, 0, 0)
	h.Run(time.Second)
	for range batch + batch/2 {
		h.add(nil)
	}
	other := h.add(func(p *simulation.Plan) { p.Place = 0 })
	for range batch {
		h.add(nil)
	}
	if h.serve(other); resultOf(other, rail).State != voter.Saved || resultOf(other, rail).Receipt.Lodged != nil {
		t.Fatalf("the other device did not shuffle: %+v", other.Results)
	}
	if got := h.visit(nil); got.State != voter.NotSaved || h.offline().State != voter.NotSaved {
		t.Errorf("the first wallet gave %+v", got)
	}
}

// Her device has not heard that the lodgement was held, and would send the very bytes that the office has withdrawn.
func TestAReinstatedVoterWhoHadNoAnswerLodgesAfresh(t *testing.T) {
	t.Parallel()
	h := &heldVoter{town: newVillage(t), desk: recordtest.NewDesk(lanvale, home, 0), receipts: filepath.Join(t.TempDir(), "receipts")}
	first := h.add(func(p *simulation.Plan) { p.Place, p.Choices, p.LeavesHeld = 0, voter.Choices{rail: yes}, true })
	first.Watch = func(v *simulation.Voter, p voter.Progress) {
		if p.Stage == voter.Lodging {
			h.After(0, func() { h.wallet = v.Wallet })
		}
	}
	if !h.RunUntil(5*time.Second, func() bool { return first.Done }) || !must.Get(voter.ParseWallet(h.wallet)).Lodgements[0].UnderWay() {
		t.Fatal("no wallet was kept from before the answer")
	}
	h.cancel(record.Died)
	h.order(h.desk.Reinstatement(0, 0))
	got := h.visit(voter.Choices{rail: yes})
	if got.State != voter.Held || got.Receipt.Lodged.Stub == resultOf(first, rail).Receipt.Lodged.Stub {
		t.Errorf("got %+v, and not a new lodgement that is held", got)
	}
}
