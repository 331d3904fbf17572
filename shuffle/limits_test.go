package shuffle_test

import (
	"math/big"
	"slices"
	"testing"

	"referendum/internal/base/must"
	"referendum/internal/lab/known"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
)

// These are the shuffle's open bugs. journal/limits.md says what stands in the way of each.

// difference subtracts one vector from another.
func difference(a, b []byte) (d []byte) {
	modulus := new(big.Int).Lsh(big.NewInt(1), 8*shuffle.EntrySize)
	for at := 0; at < len(a); at += shuffle.EntrySize {
		x := new(big.Int).SetBytes(a[at : at+shuffle.EntrySize])
		x.Mod(x.Sub(x, new(big.Int).SetBytes(b[at:at+shuffle.EntrySize])), modulus)
		d = append(d, x.FillBytes(make([]byte, shuffle.EntrySize))...)
	}
	return d
}

// The relay calls a sound deposit spoilt, and subtracts the office's two sums. It needs no
// evidence and no short lane. The deposit gives it the pad secret and the envelope.
func TestARelayAndAVoterCannotCastAFailedRunsBallot(t *testing.T) {
	known.Bug(t, "failed-ballot-recast", "the relay knows whose ballot")
	const victim = 3
	m, failed := town().Manifest, newBatch(30, 0)
	pad, envelope := padsOf(failed)[victim], stakeOf(failed, victim).Envelope()
	check(t, failed.Answer())
	second := must.Get(failed.Run.Shed(shuffle.Without(shuffle.AllPositions(30), slices.Delete(span(0, 30), victim, victim+1)...)))
	sum := func(request []byte) []byte { return request[len(request)-shuffle.VectorSize(m, 1):] }
	tag := failed.Run.Unmask(victim, &pad, difference(sum(failed.Request), sum(second)))

	later := shuffletest.NewBatch(shuffletest.Config{Federation: town(), Voters: span(100, 30), Lanes: []int{0}, Memo: memo})
	colluder := later.Seats[0]
	colluder.Prepare()
	colluder.Stakes[0] = shuffle.NewStake(m, tag, random(), memo)
	colluder.Stakes[0].Enclose(envelope)
	end, err := later.Play()
	if err == nil && end.Polynomials[0].IsRoot(tagOf(failed, victim)) && slices.ContainsFunc(end.Envelopes[0], func(e []byte) bool { return slices.Equal(e, envelope) }) {
		t.Error("the relay knows whose ballot its colluder has cast")
	}
}

func TestEightColludersCannotCutTheThinnestRing(t *testing.T) {
	known.Bug(t, "many-colluders", "they have cut off")
	b := newBatch(72)
	pads := padsOf(b)
	play(t, b, slices.Concat(span(0, 4), span(38, 4), span(8, 4), span(30, 4)))
	if exposed := b.Run.Exposed(pads, slices.Concat(span(4, 4), span(34, 4))); exposed != nil {
		t.Errorf("they have cut off %d members", len(exposed))
	}
}

// Two officials sign an order for each letter, and show it only to the relay.
func TestOrdersThatNoLogHasMakeNoCompany(t *testing.T) {
	known.Bug(t, "letters-in-one-hand", "one voter's envelope")
	if _, err := aroundOneVoter().Play(); err == nil {
		t.Error("the relay gave the office one voter's envelope among its own")
	}
}
