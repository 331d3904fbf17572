package shuffle_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
	"referendum/sig"
)

// padsOf returns every seat's pad key, before the members forget them.
func padsOf(b *shuffletest.Batch) (pads []sig.Exchange) {
	for _, s := range b.Seats {
		pads = append(pads, s.PadPair())
	}
	return pads
}

// The dropouts and the colluders are all neighbours of one voter. Since the office
// is given the dropouts' secrets, they might as well be places that it invented.
func TestSevenColludersAndADozenDropoutsExposeNobody(t *testing.T) {
	const victim = 30
	b := newBatch(60)
	pads := padsOf(b)
	var dropouts, stayed []int
	for distance := 1; distance < 12; distance += 2 {
		dropouts = append(dropouts, victim-distance, victim+distance)
		stayed = append(stayed, victim-distance-1, victim+distance+1)
	}
	play(t, b, dropouts[:4], dropouts[4:])
	if exposed := b.Run.Exposed(pads, stayed[:7]); exposed != nil {
		t.Fatalf("exposed %v", exposed)
	}
	if exposed := b.Run.Exposed(pads, stayed); !slices.Contains(exposed, victim) {
		t.Fatal("control: twelve colluding neighbours did not expose the voter")
	}
}

func TestSevenColludersCannotCutTheThinnestRing(t *testing.T) {
	// Two stretches keep just four of twelve places, and it takes all eight to cut the ring.
	b := newBatch(72)
	pads := padsOf(b)
	play(t, b, slices.Concat(span(0, 4), span(38, 4)), slices.Concat(span(8, 4), span(30, 4)))
	bridges := slices.Concat(span(4, 4), span(34, 4))
	for honest := range bridges {
		if exposed := b.Run.Exposed(pads, slices.Delete(slices.Clone(bridges), honest, honest+1)); exposed != nil {
			t.Fatalf("exposed %v", exposed)
		}
	}
	if exposed := b.Run.Exposed(pads, bridges); !slices.Equal(exposed, span(12, 18)) {
		t.Fatalf("control: eight colluders exposed %v", exposed)
	}
}

// A member pads the lanes that it is not in too, so a lane's own members need not be neighbours.
func TestOpenedKeysExposeNobodyWhereverColludersSit(t *testing.T) {
	issued := 0
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 2))
		b := newBatch(50)
		for _, place := range random.Perm(50)[:15] {
			b.Seats[place].Wants = federation.Lane(1)
		}
		// Everybody who drops out or colludes is in one half of the ring.
		pads, order, early := padsOf(b), random.Perm(25), random.IntN(13)
		if _, err := b.Play(order[:early], order[early:12]); err != nil {
			want(t, err, shuffle.ErrVoid)
			continue
		}
		issued++
		if exposed := b.Run.Exposed(pads, order[12:19]); exposed != nil {
			t.Fatalf("seed %d: exposed %v", seed, exposed)
		}
	}
	if issued < 6 {
		t.Fatalf("only %d runs were issued", issued)
	}
}

// A leader can call a member missing whose vector it has.
func TestMissingMemberGivesAwayOnlyATokenThatIsNeverUsed(t *testing.T) {
	b := newBatch(30)
	pads := padsOf(b)
	end := play(t, b, nil, []int{4})
	late := must.Get(b.Seats[4].Vector(b.List))
	want(t, b.Run.AddVector(4, b.Roster.Lanes, late), shuffle.ErrOutOfTurn)
	if tag := b.Roster.Unmask(4, &pads[4], must.Get(shuffle.ParseVector(late)).Data); tag != tagOf(b, 4) || end.Polynomials[0].IsRoot(tag) {
		t.Fatal("the late vector should open, to a tag that was not issued")
	}
}

func TestSpareIsInTheOrderOfItsBytes(t *testing.T) {
	b := newBatch(30)
	spare := play(t, b, nil, nil).Spare
	for _, envelopes := range must.Get(spare.Open(town().Manifest, 0, b.Key(spare))) {
		if !slices.IsSortedFunc(envelopes, func(a, b shuffle.Envelope) int { return bytes.Compare(a[:], b[:]) }) {
			t.Fatal("the order depends on more than the envelopes")
		}
	}
}

// A voter does not check its neighbours. So the relay must, and so must whoever checks a transcript.
func TestOnlyACrowdOfVotersOnTheRollIsMixed(t *testing.T) {
	for name, c := range map[string]struct {
		setUp   func(b *shuffletest.Batch)
		missing []int
	}{
		"a member whom the office made up": {setUp: func(b *shuffletest.Batch) { reissue(b, 1, sig.NewKey([32]byte{9})) }},
		"a member from another roll":       {setUp: func(b *shuffletest.Batch) { reissue(b, 1, town().Credentials[1][0].Key()) }},
		"one colluder in two places":       {setUp: func(b *shuffletest.Batch) { reissue(b, 1, b.Seats[2].Credential) }},
		"too few members":                  {missing: []int{0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20}},
		"a gap in the ring":                {missing: span(0, 9)},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBatch(30)
			if c.setUp != nil {
				c.setUp(b)
			}
			pads := padsOf(b)
			check(t, b.Commit())
			check(t, b.Vector())
			if _, err := shuffle.NewMix(town().Manifest, 0, b.Run.ForgeRequest(c.missing...)); err == nil {
				t.Fatal("the relay took it")
			}
			if _, err := checkTranscript(b.Run.ForgeTranscript(pads, c.missing...)); !errors.Is(err, shuffle.ErrInvalid) && !errors.Is(err, shuffle.ErrVoid) {
				t.Fatalf("the transcript gives %v", err)
			}
		})
	}
	b := newBatch(30)
	pads := padsOf(b)
	check(t, b.Commit())
	check(t, b.Vector())
	must.Get(shuffle.NewMix(town().Manifest, 0, b.Run.ForgeRequest(span(0, 8)...)))
	must.Get(checkTranscript(b.Run.ForgeTranscript(pads, span(0, 8)...)))
	_, err := shuffle.NewMix(town().Manifest, 1, b.Request)
	want(t, err, shuffle.ErrInvalid)
	_, err = must.Get(shuffle.NewMix(town().Manifest, 0, b.Request)).Answer(b.Relay, newBatch(31).Secrets, random())
	want(t, err, shuffle.ErrInvalid)
}

// reissue seats a voter with any credential at a place.
func reissue(b *shuffletest.Batch, place int, credential sig.PrivateKey) {
	s := b.Seats[place]
	s.Credential, s.Member = credential, shuffle.NewMember(shuffle.MemberConfig{Manifest: town().Manifest, Credential: credential, Rand: random()})
	reseat(b, map[int]sig.ExchangeKey{place: s.Pad()})
}

func TestMemberRefusesAFalseRoster(t *testing.T) {
	type draft struct {
		signer *federation.Signer
		lanes  federation.Lanes
		keys   shuffle.RunKeys
		pads   []sig.ExchangeKey
	}
	f, own := town(), sig.NewExchange([32]byte{1}).Public
	for name, forge := range map[string]func(d *draft){
		"the office's own escrow key":       func(d *draft) { d.keys.Escrow = own },
		"the office's own mix key":          func(d *draft) { d.keys.Mix = own },
		"the two run keys exchanged":        func(d *draft) { d.keys.Escrow, d.keys.Mix = d.keys.Mix, d.keys.Escrow },
		"keys that the office signed":       func(d *draft) { d.keys, _ = shuffle.NewRunKeys(d.signer, 0, random()); d.keys.By.Relay = 0 },
		"keys under another relay's name":   func(d *draft) { d.keys.By.Relay++ },
		"another key in the voter's place":  func(d *draft) { d.pads[0] = own },
		"a key of small order":              func(d *draft) { d.pads[1] = sig.ExchangeKey{1} },
		"too few voters":                    func(d *draft) { d.pads = d.pads[:19] },
		"a lane that the office lacks":      func(d *draft) { d.lanes |= federation.Lane(2) },
		"no lane that the voter asked for":  func(d *draft) { d.lanes = federation.Lane(1) },
		"a true roster of the other office": func(d *draft) { d.signer = f.Signer(1, 0); d.keys, _ = shuffle.NewRunKeys(relayOf(1), 1, random()) },
	} {
		t.Run(name, func(t *testing.T) {
			b := newBatch(30)
			d := draft{f.Signer(0, 0), b.Roster.Lanes, b.Roster.Keys, slices.Clone(b.Roster.Pads)}
			forge(&d)
			if _, err := b.Seats[0].Commit(shuffle.NewRoster(d.signer, b.Term, d.lanes, d.keys, d.pads).Encode(), federation.Lane(0), b.Seats[0].Cast); err == nil {
				t.Fatal("the voter committed")
			}
			play(t, b, nil, nil)
		})
	}
}

func relayOf(office int) *federation.Signer {
	id := town().Manifest.Offices[office].Relays[0]
	return town().Signer(id.Office, id.Replica)
}

func TestMemberGivesNoSeedsForAListThatIsolatesIt(t *testing.T) {
	b, signer := newBatch(60), town().Signer(0, 0)
	check(t, b.Commit())
	s := b.Seats[30]
	_, err := s.Vector(b.Roster.ForgeList(signer, span(31, 9)...))
	want(t, err, shuffle.ErrVoid)
	for _, list := range [][]byte{b.Roster.ForgeList(town().Signer(1, 0)), b.Roster.ForgeList(signer, 30), newBatch(61).Roster.ForgeList(signer)} {
		_, err = s.Vector(list)
		want(t, err, shuffle.ErrInvalid)
	}

	// The thinnest list that it takes leaves it eight pads, and it takes only one list.
	thin := must.Get(s.Vector(b.Roster.ForgeList(signer, slices.Concat(span(18, 8), span(35, 8))...)))
	if seeds := len(must.Get(shuffle.ParseVector(thin)).Seeds); seeds != 16 {
		t.Fatalf("%d seeds", seeds)
	}
	_, err = s.Vector(b.List)
	want(t, err, shuffle.ErrOutOfTurn)
	// Whoever was shown another list cannot be a member.
	want(t, b.Run.AddVector(30, s.Wants, thin), shuffle.ErrInvalid)
}

func TestOneVoterCannotReplaceABatchsTokens(t *testing.T) {
	b := newBatch(30)
	check(t, b.Commit())
	// The office shows the thief every other vector, and the thief answers with
	// one that brings the sum to thirty tokens of its own.
	var data [][]byte
	var honest, own []shuffle.Tag
	for place, s := range b.Seats {
		data, honest, own = append(data, s.Data()), append(honest, tagOf(b, place)), append(own, shuffle.Tag{0: 1, 1: byte(place)})
	}
	data[0] = b.Roster.Alter(data[0], own, honest)
	if p, ok := b.Roster.Solves(30, data...); !ok || !p.IsRoot(own[29]) || p.IsRoot(honest[29]) {
		t.Fatal("control: but for its commitment, the thief should own the batch")
	}
	rewrite(b.Seats[0], nil, func(v *shuffle.Vector) { v.Data = data[0] })
	check(t, b.Vector())
	transcript, result, spare, err := b.Run.Mixed(must.Get(b.Mix()).Mixed)
	check(t, err)
	checkIssued(t, b, shuffletest.End{Transcript: transcript, Result: result, Spare: spare}, 0)
}

func TestOfficeCannotSwapAVectorInTheTranscript(t *testing.T) {
	b := newBatch(20)
	thief := overhear(b.Seats[19])
	play(t, b, nil, nil)
	// The swap keeps the sum a polynomial, and the thief signs it. The others'
	// signatures are over the list that held its first commitment.
	thief.vector.Data = b.Roster.Alter(thief.vector.Data, []shuffle.Tag{{15: 1}}, []shuffle.Tag{tagOf(b, 0)})
	thief.vector.Sign(town().Manifest, 0, &b.Seats[19].Credential)
	b.Run.SwapVector(&thief.vector)
	_, err := checkTranscript(b.Run.ForgeTranscript(nil))
	want(t, err, shuffle.ErrInvalid)
	if result, err := shuffle.CheckTranscriptWith(new(sig.Batch), town().Manifest, 0, town().Rolls[0], b.Run.ForgeTranscript(nil)); err != nil || result.Polynomials[0].IsRoot(tagOf(b, 0)) {
		t.Fatalf("control: but for the signatures, the swap should take a token (%v)", err)
	}
}
