package shuffle_test

import (
	"bytes"
	"math/big"
	"slices"
	"testing"

	"referendum/internal/base/must"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
)

// A relay knows whose envelope is whose. If it could find the tag of one whose run has failed,
// a colluder could have that ballot counted, and the relay would know whose the token is.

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

// recasts reports whether a later run issues a token to a colluder who brings a tag and a member's envelope.
func recasts(failed *shuffletest.Batch, victim int, tag shuffle.Tag) bool {
	envelope := stakeOf(failed, victim).Envelope()
	later := shuffletest.NewBatch(shuffletest.Config{Federation: town(), Voters: span(100, 30), Lanes: []int{0}, Memo: memo})
	colluder := later.Seats[0]
	colluder.Prepare()
	colluder.Stakes[0] = shuffle.NewStake(town().Manifest, tag, random(), memo)
	colluder.Stakes[0].Enclose(envelope)
	end, err := later.Play()
	return err == nil && end.Polynomials[0].IsRoot(tagOf(failed, victim)) && slices.ContainsFunc(end.Envelopes[0], func(e []byte) bool { return bytes.Equal(e, envelope) })
}

// The relay calls a sound deposit spoilt, and subtracts the ends of the office's two requests.
func TestARelayAndAVoterCannotCastAFailedRunsBallot(t *testing.T) {
	const victim = 3
	failed := newBatch(30, 0)
	pad := padsOf(failed)[victim]
	check(t, failed.Answer())
	second := must.Get(failed.Run.Shed(shuffle.Without(shuffle.AllPositions(30), slices.Delete(span(0, 30), victim, victim+1)...)))
	end := func(request []byte) []byte { return request[len(request)-shuffle.VectorSize(town().Manifest, 1):] }
	if recasts(failed, victim, failed.Run.Unmask(victim, &pad, difference(end(failed.Request), end(second)))) {
		t.Error("the relay knows whose ballot its colluder has cast")
	}
	if !recasts(failed, victim, failed.Run.Unmask(victim, &pad, failed.Run.Vector(victim))) {
		t.Error("control: with the member's vector it should")
	}
}

// So the relay cannot even guess among a batch's tags.
func TestARequestToMixHasNothingOfTheVectorsButTheirHashes(t *testing.T) {
	b := newBatch(30)
	check(t, b.Answer(7))
	for position := range b.Run.Members().All() {
		clear(b.Run.Vector(position))
	}
	if !bytes.Equal(b.Run.ForgeRequest(), b.Request) {
		t.Error("the request follows from the vectors")
	}
}

// The colluder jams the run, and the evidence is public.
func TestEvidenceShowsNoHonestMembersTag(t *testing.T) {
	const cheat = 20
	b := newBatch(30)
	pads := padsOf(b)
	b.Seats[cheat].Cheat(shuffle.WrongVector)
	evidence := jam(t, b)
	for position := range b.Seats {
		if shown := bytes.Contains(evidence, b.Run.Vector(position)) || bytes.Contains(evidence, pads[position].Secret[:]); shown != (position == cheat) {
			t.Errorf("the evidence shows position %d: %t", position, shown)
		}
	}
	for _, evidence := range [][]byte{evidence, b.Run.Evidence()} { // release 0.7.0 stored every member's
		checkVerdict(t, b, evidence, map[int]shuffle.Offence{cheat: shuffle.WrongVector})
	}
}
