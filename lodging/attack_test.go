package lodging

import (
	"bytes"
	"slices"
	"testing"

	"referendum/internal/base/bulk"
	"referendum/internal/base/group"
	"referendum/internal/base/must"
	"referendum/sig"
)

func TestAnOfficeTakesNoChangedOrCopiedLodgement(t *testing.T) {
	victim := honest(0, 1)[0]
	lodgements := []Lodgement{
		victim,
		lane.Sign(keyOf(1), victim.Deposit),
		lane.Sign(keyOf(0), victim.Deposit[1:]),
		lane.Sign(keyOf(0), nil),
		{victim.Credential, sig.Signature{}, victim.Deposit},
		laneUnder(seed("other")).Lodge(keyOf(0), ballotOf(0), seed(0)),
	}
	for i := range victim.Deposit {
		changed := bytes.Clone(victim.Deposit)
		changed[i] ^= 1 << (i % 8)
		lodgements = append(lodgements, lane.Sign(keyOf(0), changed))
	}
	var want []int
	for i, g := range lodgements {
		if err := lane.Check(g); (err == nil) != (i == 0) {
			t.Fatalf("lodgement %d: %v", i, err)
		}
		want = append(want, i)
	}
	if bad := lane.CheckAll(append(lodgements, honest(1, 5)...)); !slices.Equal(bad, want[1:]) {
		t.Fatalf("checked together, these fail: %v", bad)
	}
}

func TestNoCheatJamsAMixOrCostsAnotherVoterTheBallot(t *testing.T) {
	altered := envelopeOf(0)
	altered[parcelHead] ^= 1
	transcript := mixed(Opened{}, 0, append(honest(0, 5),
		lane.Sign(keyOf(5), lane.SpoiltDeposit(keyOf(5).Public(), seed())),
		lane.Sign(keyOf(6), honest(0, 1)[0].Deposit),
		depositing(7, lane.SpoiltEnvelope(seed())),
		depositing(8, altered),
		depositing(9, bytes.Repeat([]byte{0xff}, len(altered))),
	))
	wantBallots(t, transcript, 0, 5)
	if len(transcript.Deposits.Spoilt) != 2 || len(transcript.Envelopes.Spoilt) != 3 {
		t.Fatalf("%d deposits and %d envelopes are spoilt", len(transcript.Deposits.Spoilt), len(transcript.Envelopes.Spoilt))
	}
	// Two of the cheats took their E from voter 0, to have it decrypted in public.
	for _, shared := range [][]byte{agree(&holdersSecret.number, honest(0, 1)[0].Deposit), agree(&officeSecret.number, envelopeOf(0))} {
		if bytes.Contains(transcript.Encode(), shared) {
			t.Fatal("the transcript opens an honest parcel")
		}
	}
}

func TestACopiedEnvelopeIsOpenedOnce(t *testing.T) {
	opened := Opened{}
	wantBallots(t, mixed(opened, 0, append(honest(0, 3), depositing(10, envelopeOf(1)))), 0, 3)
	second := mixed(opened, 4, append(honest(3, 3), depositing(11, envelopeOf(1)), depositing(12, envelopeOf(1))))
	wantBallots(t, second, 3, 3)
	if !slices.Equal(second.Earlier(), []int{0}) {
		t.Fatalf("the repeats are %v", second.Repeats)
	}
}

// openings returns what a holder finds in sound deposits.
func openings(b Batch, deposits []Parcel) (all []opening) {
	for i, p := range deposits {
		o, _ := lane.deposit.unlock(b.Members[i].Credential, p, agree(&holdersSecret.number, p))
		all = append(all, o)
	}
	return all
}

// replyOf is the best reply that a holder can make for any openings and blames.
func replyOf(b Batch, all []opening, spoilt ...Spoilt) *Reply {
	r := &Reply{Mix: Mix{Spoilt: spoilt}}
	for _, o := range slices.SortedFunc(slices.Values(all), func(a, b opening) int { return bytes.Compare(a.face, b.face) }) {
		r.Mix.Faces, r.Envelopes = append(r.Mix.Faces, o.face), append(r.Envelopes, o.content)
	}
	return proved(b, r, all)
}

func proved(b Batch, r *Reply, all []opening) *Reply {
	r.Mix.Proof = proveShuffle(lane.deposit.context(lane.BatchID(b), b.inputs(), &r.Mix), all)
	return r
}

func TestAnOfficeOpensNothingForAHolderThatCheats(t *testing.T) {
	batch, deposits := NewBatch(0, honest(0, 5))
	all := openings(batch, deposits)
	must.Do(lane.CheckReply(batch, replyOf(batch, all)))

	own := lane.deposit.opening(seed(), envelopeOf(9))
	ownWithBlinder := own
	ownWithBlinder.blinder = all[0].blinder
	withFirst := func(first opening) *Reply { return replyOf(batch, append([]opening{first}, all[1:]...)) }
	blaming := func(parcel Parcel, shared []byte) *Reply { return replyOf(batch, all[1:], Spoilt{0, parcel, shared}) }
	unsorted, otherEnvelope := replyOf(batch, all), replyOf(batch, all)
	slices.Reverse(unsorted.Mix.Faces)
	slices.Reverse(unsorted.Envelopes)
	otherEnvelope.Envelopes[0] = envelopeOf(9)
	junk := lane.SpoiltDeposit(batch.Members[0].Credential, seed())

	// This proof of a wrong k·E satisfies the equation of the key, and not that of E.
	nonce := group.Small(7)
	wrongPoint := append(group.AppendPoints(nil, group.Base, group.TimesBase(nonce)), agree(nonce, deposits[0])...)
	wrongPoint = appendResponse(wrongPoint, nonce, lane.deposit.sharedChallenge(deposits[0], wrongPoint), &holdersSecret.number)

	for _, c := range []struct {
		name, want string
		reply      *Reply
	}{
		{"an envelope swapped", "not those of the sound parcels", withFirst(own)},
		{"one swapped under the true blinder", "not those of the sound parcels", withFirst(ownWithBlinder)},
		{"an envelope doubled", "not those of the sound parcels", withFirst(all[1])},
		{"an envelope dropped", "not those of the sound parcels", replyOf(batch, all[1:])},
		{"an envelope added", "not those of the sound parcels", replyOf(batch, append(slices.Clone(all), own))},
		{"the reply to other positions", "not those of the sound parcels", replyOf(Batch{100, batch.Members}, all)},
		{"an order that tells", "not sorted", proved(batch, unsorted, all)},
		{"another envelope than its face", "not those of the holder's mix", otherEnvelope},
		{"blame without a point", "spoilt without proof", blaming(deposits[0], nil)},
		{"blame with the true point", "spoilt without proof", blaming(deposits[0], lane.deposit.disclose(holdersSecret, deposits[0]))},
		{"blame under another key", "spoilt without proof", blaming(deposits[0], lane.deposit.disclose(officeSecret, deposits[0]))},
		{"blame with a wrong point", "spoilt without proof", blaming(deposits[0], wrongPoint)},
		{"blame of another parcel", "spoilt without proof", blaming(junk, lane.deposit.disclose(holdersSecret, junk))},
		{"blame of nobody", "not of the batch", replyOf(batch, all, Spoilt{Index: 5})},
	} {
		t.Run(c.name, func(t *testing.T) {
			_, err := lane.MixEnvelopes(officeSecret, batch, c.reply, nil)
			wantInvalid(t, err, c.want)
		})
	}
}

func TestAMixerRefusesAnotherSecretOrOtherParcels(t *testing.T) {
	batch, deposits := NewBatch(0, honest(0, 3))
	_, err := lane.MixDeposits(officeSecret, batch, deposits)
	wantInvalid(t, err, "the secret")
	for _, others := range [][]Parcel{deposits[1:], {deposits[1], deposits[0], deposits[2]}, {nil, nil, nil}} {
		_, err = lane.MixDeposits(holdersSecret, batch, others)
		wantInvalid(t, err, "not those of the stubs")
	}
}

func TestTheShuffleProofHoldsOnlyForTheSameValues(t *testing.T) {
	numbers := func(small ...uint64) (values []group.Number) {
		for _, n := range small {
			values = append(values, *group.Small(n))
		}
		return values
	}
	var all []opening
	var commitments []byte
	for i, value := range numbers(1, 5, 8, 12) {
		o := opening{value: value, blinder: group.NumberOf(seed(i))}
		all, commitments = append(all, o), group.AppendAll(commitments, bulk.CombineSecret(commitment(&o.value, &o.blinder)))
	}
	proof := proveShuffle(seed(), all)
	if !checkShuffle(seed(), commitments, numbers(12, 1, 8, 5), proof) {
		t.Fatal("the proof fails in another order")
	}
	// The first list has the same sum and the same product.
	for _, values := range [][]uint64{{2, 3, 5, 16}, {1, 5, 8, 8}, {1, 5, 8}, {}} {
		if checkShuffle(seed(), commitments, numbers(values...), proof) {
			t.Errorf("the proof holds for %v", values)
		}
	}
}

func TestNoByteOfATranscriptCanChange(t *testing.T) {
	opened := Opened{}
	mixed(opened, 0, honest(0, 1))
	earlier := Opened{envelopeOf(0).Stub(): 0}
	good := mixed(opened, 1, append(honest(1, 2),
		depositing(3, envelopeOf(0)), depositing(4, lane.SpoiltEnvelope(seed())), lane.Sign(keyOf(5), lane.SpoiltDeposit(keyOf(5).Public(), seed())),
	)).Encode()
	passes := func(encoded []byte) bool {
		t, err := ParseTranscript(encoded)
		return err == nil && lane.CheckMixes(t) == nil && slices.Equal(t.Repeats, earlier.Repeats(&t.Deposits))
	}
	if !passes(good) {
		t.Fatal("the true transcript fails")
	}
	for i := range good {
		bad := bytes.Clone(good)
		bad[i] ^= 1 << (i % 8)
		if passes(bad) || passes(good[:i]) {
			t.Fatalf("byte %d of %d can be changed or be the end", i, len(good))
		}
	}
}

// A mixer that knew the challenges before it chose what to claim could fit a false claim to them.
func TestTheChallengesCoverAllThatAMixClaims(t *testing.T) {
	batch, reply := firstMix(0, withCheats())
	id, inputs, m := lane.BatchID(batch), batch.inputs(), reply.Mix
	contexts := map[sig.Digest]bool{
		lane.deposit.context(id, inputs, &m):                                         true,
		lane.envelope.context(id, inputs, &m):                                        true,
		lane.deposit.context(seed(), inputs, &m):                                     true,
		lane.deposit.context(id, inputs[1:], &m):                                     true,
		lane.deposit.context(id, inputs, &Mix{Faces: m.Faces}):                       true,
		lane.deposit.context(id, inputs, &Mix{Spoilt: m.Spoilt, Faces: m.Faces[1:]}): true,
	}
	if len(contexts) != 6 {
		t.Fatal("two claims have one context")
	}
}

// Whoever could draw the prover's numbers again would read the order off the proof.
func TestTheProversRandomnessTakesEveryBlinder(t *testing.T) {
	all := openings(NewBatch(0, honest(0, 3)))
	for i := range all {
		other := slices.Clone(all)
		other[i].blinder = group.Number{}
		if proversRandom(seed(), all)() == proversRandom(seed(), other)() {
			t.Errorf("blinder %d is not needed", i)
		}
	}
}

// A cheat commits to a face that is no stub, and tells the holder the blinder.
func TestAHolderCannotPassOnAFaceOfAnotherSize(t *testing.T) {
	short := opening{face: []byte("short"), value: lane.deposit.value([]byte("short"))}
	committed := bulk.CombineSecret(commitment(&short.value, &short.blinder))[0]
	batch, _ := NewBatch(0, []Lodgement{lane.Sign(keyOf(0), lane.SpoiltDeposit(keyOf(0).Public(), committed))})
	wantInvalid(t, lane.CheckReply(batch, replyOf(batch, []opening{short})), "wrong size")
}

func TestNoMixPassesThatOpensAParcelWithAFalseMakersProof(t *testing.T) {
	stolen := honest(0, 1)[0].Deposit
	batch, reply := firstMix(0, []Lodgement{lane.Sign(keyOf(1), stolen)})
	reply.Mix.Spoilt[0].Shared = lane.deposit.disclose(holdersSecret, stolen)
	wantInvalid(t, lane.CheckReply(batch, reply), "spoilt without proof")
}

func TestARepeatNamesOneEnvelopeAndAnEarlierBatch(t *testing.T) {
	batch, reply := firstMix(100, honest(0, 3))
	for _, repeats := range [][]Repeat{{{0, 100}}, {{3, 0}}, {{1, 0}, {1, 0}}} {
		wantInvalid(t, lane.CheckMixes(must.Get(lane.MixEnvelopes(officeSecret, batch, reply, repeats))), "a repeat")
	}
}
