package shuffle_test

import (
	"bytes"
	"slices"
	"testing"

	"referendum/internal/base/must"
	"referendum/internal/lab/cheat"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
	"referendum/sig"
)

// Each test here has an office, a relay or voters who lie, and a control that shows
// what they would gain but for the one check that stops them.

// redeposit seals a seat's own envelopes with any pad secret, or other envelopes.
func redeposit(b *shuffletest.Batch, a *shuffle.Answer, pad [32]byte, envelopes ...shuffle.Envelope) {
	for lane := range a.Lanes.All() {
		if len(envelopes) < a.Lanes.Len() {
			envelopes = append(envelopes, b.Seats[a.Position].Stakes[lane].Envelope())
		}
	}
	b.Run.Redeposit(a, sig.NewSealer(random(), b.Draft.Key.Mix), pad, envelopes)
}

// steal makes the stake of position 0 bring the batch's sum to tokens of its own.
func steal(t *testing.T, b *shuffletest.Batch) (own []shuffle.Tag) {
	t.Helper()
	var stakes []*shuffle.Stake
	var honest []shuffle.Tag
	for position := range b.Seats {
		stakes, honest, own = append(stakes, stakeOf(b, position)), append(honest, tagOf(b, position)), append(own, shuffle.Tag{0: 1, 1: byte(position)})
	}
	stakes[0].AddTags(own, honest)
	stakes[0].Recommit()
	if p, ok := shuffle.Solves(stakes); !ok || !p.IsRoot(own[1]) || p.IsRoot(honest[1]) {
		t.Fatal("the thief's slip should own the batch")
	}
	return own
}

// Office, relay and one voter see all the other answers, and then choose the last commitment.
func TestTheLastVoterCannotReplaceABatchsTokens(t *testing.T) {
	control := newBatch(22, 0)
	own := steal(t, control)
	if end, err := control.Play(); err != nil || !end.Polynomials[0].IsRoot(own[5]) {
		t.Fatalf("control: a thief who knew the tags before it promised should own the batch (%v)", err)
	}

	b := newBatch(22, 0)
	check(t, b.Answer(0))
	thief, signer := b.Seats[0], town().Signer(0, 0)
	steal(t, b)
	thief.Join()
	// It answers a roster that has its new pad key, and moves that answer to the true run.
	draft := *b.Draft
	draft.Offers = slices.Concat([]shuffle.Offer{thief.Offer()}, draft.Offers[1:])
	body, _, err := thief.Answer(shuffle.NewRun(signer, town().Rolls[0], &draft).Roster().Encode(), thief.Wants)
	check(t, err)
	a := must.Get(shuffle.ParseAnswer(body))
	a.Run = b.Invite().Run
	want(t, shuffle.NewRun(signer, town().Rolls[0], b.Draft).Add(0, thief.Wants, a.Sign(town().Manifest, 0, &thief.Credential)), shuffle.ErrInvalid)
	b.Run.Admit(a, true)
	if _, err := checkTranscript(b.Run.ForgeTranscript(b.Relay, stakesOf(b))); err == nil {
		t.Fatal("a transcript stands whose roster had another promise")
	}
}

// An office that has seen a commitment could seat its voter again, beside such a thief.
func TestAStakeAnswersOneRoster(t *testing.T) {
	b := newBatch(22)
	s := b.Seats[0]
	answerOf(b, 0)
	second := func() error {
		s.Join()
		b.Draft, b.Run = nil, nil
		_, _, err := s.Answer(b.Invite().Encode(), s.Wants)
		return err
	}
	want(t, second(), shuffle.ErrOutOfTurn)
	s.Stakes[0].Forget()
	want(t, second(), shuffle.ErrOutOfTurn)
	s.Stakes[1].Forget()
	check(t, second())
}

// A leader can call a member missing whose vector it has, and so work out its tag.
func TestAVoterWhoIsCalledMissingGetsNoToken(t *testing.T) {
	b := newBatch(30, 0)
	b.Join()
	pad := b.Seats[4].PadPair()
	late := must.Get(shuffle.ParseAnswer(answerOf(b, 4)))
	end := play(t, b, []int{4})
	if tag := b.Run.Unmask(4, &pad, late.Vector); tag != tagOf(b, 4) || end.Polynomials[0].IsRoot(tag) {
		t.Fatal("the late vector should open, to a tag that was not issued")
	}
	b.Run.Admit(late, false)
	if _, err := checkTranscript(b.Run.ForgeTranscript(town().Signer(0, 0), stakesOf(b))); err == nil {
		t.Fatal("the office made it a member after all")
	}
	if result, err := checkTranscript(b.Run.ForgeTranscript(b.Relay, stakesOf(b))); err != nil || !result.Polynomials[0].IsRoot(tagOf(b, 4)) {
		t.Fatalf("control: with the relay's signature it should be (%v)", err)
	}
}

// With two replies that differ by one voter, or one of each kind, an office could link.
func TestARunKeyGivesOneFinalReply(t *testing.T) {
	b := newBatch(30, 0)
	check(t, b.Answer())
	kept, smaller := b.Secret.Clone(), must.Get(shuffle.NewMix(town().Manifest, 0, b.Run.ForgeRequest(3)))
	envelopes := func(s *shuffle.RunSecret) ([]byte, error) { return s.Envelopes(b.Relay, sig.Digest{}) }
	finals := []func(*shuffle.RunSecret) ([]byte, error){envelopes, (*shuffle.RunSecret).Openings}
	refusesAll := func(s *shuffle.RunSecret) {
		for _, final := range finals {
			_, err := final(s)
			want(t, err, shuffle.ErrOutOfTurn)
		}
	}
	refusesAll(b.Secret)
	must.Get(b.Unpad())
	for _, final := range finals {
		secret := b.Secret.Clone()
		_, err := smaller.Reply(secret)
		want(t, err, shuffle.ErrInvalid)
		must.Get(final(secret))
		_, err = smaller.Reply(secret)
		want(t, err, shuffle.ErrInvalid)
		refusesAll(secret)
	}
	if must.Get(smaller.Reply(kept)).Pads == nil {
		t.Fatal("control: the secret should open the smaller batch")
	}
}

func TestASecondRequestOnlyRemovesMembers(t *testing.T) {
	b := newBatch(30, 0)
	b.Seats[0].Cheat(cheat.SpoiltDeposit)
	check(t, b.Answer())
	reply := func(missing ...int) (shuffle.Reply, error) {
		return must.Get(shuffle.NewMix(town().Manifest, 0, b.Run.ForgeRequest(missing...))).Reply(b.Secret)
	}
	if must.Get(reply(5)).Spoilt.Len() != 1 {
		t.Fatal("the deposit is not spoilt")
	}
	_, err := reply(0)
	want(t, err, shuffle.ErrInvalid)
	if must.Get(reply(0, 5)).Pads == nil {
		t.Fatal("the smaller batch is not mixed")
	}
}

// If all envelopes but one were junk, a village's total would be that voter's choice.
func TestRelayCannotSwapEnvelopes(t *testing.T) {
	b, m := newBatch(22), town().Manifest
	check(t, b.Answer())
	reply := must.Get(b.Mix()).Mixed
	issue := must.Get(b.Run.Clone().Mixed(reply))
	first, second := issue.Envelopes[0], issue.Envelopes[1]
	for name, swapped := range map[string][][]shuffle.Envelope{
		"junk":              {first, slices.Concat(second[1:], [][]byte{make([]byte, len(second[0]))})},
		"a copy":            {slices.Concat(first[1:], first[1:2]), second},
		"of the other lane": {second, first},
	} {
		forged := slices.Concat(reply[:len(reply)-2*len(bytes.Join(first, nil))], bytes.Join(slices.Concat(swapped...), nil))
		if _, err := b.Run.Clone().Mixed(forged); err == nil || issue.Holds(m, swapped) {
			t.Errorf("%s passes", name)
		}
	}
	slices.Reverse(first)
	if !issue.Holds(m, issue.Envelopes) {
		t.Fatal("control: the order should not matter")
	}
}

// With one member more than a slip has spare powers, any sum would decode.
func TestNobodyTakesABatchOverTheLargest(t *testing.T) {
	b := newBatch(town().Manifest.Mixing.Largest+1, 0)
	_, _, err := b.Seats[0].Answer(b.Invite().Encode(), 1)
	want(t, err, shuffle.ErrInvalid)
	_, err = shuffle.NewMix(town().Manifest, 0, b.Run.ForgeRequest())
	want(t, err, shuffle.ErrInvalid)
	_, err = checkTranscript(b.Run.ForgeTranscript(b.Relay, nil))
	want(t, err, shuffle.ErrInvalid)
}

func TestALaneBelowTheFloorShowsNothing(t *testing.T) {
	b := newBatch(22)
	for _, s := range b.Seats[1:] {
		s.Wants = 1
	}
	check(t, b.Answer())
	pads := must.Get(b.Unpad())
	if len(pads) >= 2*shuffle.VectorSize(town().Manifest, 1) {
		t.Fatal("the office gets the pads of both lanes")
	}
	reply := must.Get(b.Secret.Envelopes(b.Relay, must.Get(b.Run.Unpad(pads))))
	lone, tag := b.Seats[0].Stakes[1].Envelope(), b.Seats[0].Ballots[1].Tag(town().Manifest, 0)
	if bytes.Contains(reply, lone) || bytes.Contains(reply, tag[:]) || bytes.Contains(b.Request, lone) {
		t.Fatal("the office sees the lone voter's envelope or tag")
	}
	if !bytes.Contains(reply, b.Seats[0].Stakes[0].Envelope()) {
		t.Fatal("control: it should see that of the issued lane")
	}
}
