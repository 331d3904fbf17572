package shuffle_test

import (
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
	b.Join()
	for _, s := range b.Seats {
		pads = append(pads, s.PadPair())
	}
	return pads
}

// The dropouts and the colluders are all neighbours of one voter. Since the office
// is given the dropouts' secrets, they might as well be positions that it invented.
func TestSevenColludersAndADozenDropoutsExposeNobody(t *testing.T) {
	const victim = 30
	b := newBatch(60)
	pads := padsOf(b)
	var dropouts, stayed []int
	for distance := 1; distance < 12; distance += 2 {
		dropouts = append(dropouts, victim-distance, victim+distance)
		stayed = append(stayed, victim-distance-1, victim+distance+1)
	}
	play(t, b, dropouts)
	if exposed := b.Run.Exposed(pads, stayed[:7]); exposed != nil {
		t.Fatalf("exposed %v", exposed)
	}
	if exposed := b.Run.Exposed(pads, stayed); !slices.Contains(exposed, victim) {
		t.Fatal("control: twelve colluding neighbours did not expose the voter")
	}
}

func TestSevenColludersCannotCutTheThinnestRing(t *testing.T) {
	// Two stretches keep just four of twelve positions, and it takes all eight to cut the ring.
	b := newBatch(72)
	pads := padsOf(b)
	play(t, b, slices.Concat(span(0, 4), span(38, 4), span(8, 4), span(30, 4)))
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
		for _, position := range random.Perm(50)[:15] {
			b.Seats[position].Wants = federation.Lane(1)
		}
		// Everybody who drops out or colludes is in one half of the ring.
		pads, order := padsOf(b), random.Perm(25)
		if _, err := b.Play(order[:12]...); err != nil {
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

// A voter does not check its neighbours. So the relay must, and so must whoever checks a transcript.
func TestOnlyACrowdOfVotersOnTheRollIsMixed(t *testing.T) {
	for name, c := range map[string]struct {
		setUp   func(b *shuffletest.Batch)
		missing []int
	}{
		"a member whom the office made up": {setUp: func(b *shuffletest.Batch) { b.Seats[1].Credential = sig.NewKey([32]byte{9}) }},
		"a member from another roll":       {setUp: func(b *shuffletest.Batch) { b.Seats[1].Credential = town().Credentials[1][0].Key() }},
		"one colluder in two positions":    {setUp: func(b *shuffletest.Batch) { b.Seats[1].Credential = b.Seats[2].Credential }},
		"too few members":                  {missing: []int{0, 2, 4, 6, 8, 10, 12, 14, 16, 18, 20}},
		"a gap in the ring":                {missing: span(0, 9)},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBatch(30)
			if c.setUp != nil {
				c.setUp(b)
			}
			check(t, b.Answer())
			if _, err := shuffle.NewMix(town().Manifest, 0, b.Run.ForgeRequest(c.missing...)); err == nil {
				t.Fatal("the relay took it")
			}
			if _, err := checkTranscript(b.Run.ForgeTranscript(b.Relay, stakesOf(b), c.missing...)); !errors.Is(err, shuffle.ErrInvalid) && !errors.Is(err, shuffle.ErrVoid) {
				t.Fatalf("the transcript gives %v", err)
			}
		})
	}
	b := newBatch(30)
	check(t, b.Answer())
	must.Get(shuffle.NewMix(town().Manifest, 0, b.Run.ForgeRequest(span(0, 8)...)))
	must.Get(checkTranscript(b.Run.ForgeTranscript(b.Relay, stakesOf(b), span(0, 8)...)))
	_, err := shuffle.NewMix(town().Manifest, 1, b.Request)
	want(t, err, shuffle.ErrInvalid)
	_, err = must.Get(shuffle.NewMix(town().Manifest, 0, b.Request)).Reply(newBatch(31).Secret)
	want(t, err, shuffle.ErrInvalid)
}

func relayOf(office int) *federation.Signer {
	id := town().Manifest.Offices[office].Relays[0]
	return town().Signer(id.Office, id.Replica)
}

func TestMemberRefusesAFalseRoster(t *testing.T) {
	type draft struct {
		shuffle.Draft
		signer *federation.Signer
	}
	f, own := town(), sig.NewExchange([32]byte{1}).Public
	for name, forge := range map[string]func(d *draft){
		"the office's own mix key":            func(d *draft) { d.Key.Mix = own },
		"a key that the office signed":        func(d *draft) { d.Key, _ = shuffle.NewRunKey(d.signer, 0, random()); d.Key.By.Relay = 0 },
		"a key under another relay's name":    func(d *draft) { d.Key.By.Relay++ },
		"another set of keys for ballots":     func(d *draft) { d.KeySet[0] ^= 1 },
		"another key in the voter's position": func(d *draft) { d.Offers[0].Pad = own },
		"a key of small order":                func(d *draft) { d.Offers[1].Pad = sig.ExchangeKey{1} },
		"too few voters":                      func(d *draft) { d.Offers, d.Credentials = d.Offers[:19], d.Credentials[:19] },
		"a lane that the office lacks":        func(d *draft) { d.Lanes |= federation.Lane(2) },
		"no lane that the voter asked for":    func(d *draft) { d.Lanes = federation.Lane(1) },
		"a true roster of the other office":   func(d *draft) { d.signer = f.Signer(1, 0); d.Key, _ = shuffle.NewRunKey(relayOf(1), 1, random()) },
	} {
		t.Run(name, func(t *testing.T) {
			b := newBatch(22, 0)
			d := draft{*b.Join(), f.Signer(0, 0)}
			d.Offers = slices.Clone(d.Offers)
			forge(&d)
			if _, _, err := b.Seats[0].Answer(shuffle.NewRun(d.signer, f.Rolls[0], &d.Draft).Roster().Encode(), federation.Lane(0)); err == nil {
				t.Fatal("the voter answered")
			}
			play(t, b, nil)
		})
	}
}
