package shuffle_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
	"referendum/sig"
)

// town has two offices, two referenda and the lowest floor.
var town = sync.OnceValue(func() *federationtest.Federation {
	spec := federationtest.Flat(333, 40)
	spec.Mixing = federation.DefaultMixing()
	spec.Mixing.Floor = federation.MinFloor
	spec.Referenda = []federation.DraftReferendum{{ID: "rail", Question: "Rail?"}, {ID: "park", Question: "Park?"}}
	return federationtest.New(spec)
})

// memo makes the many tests that seat the same voters quick.
var memo = sig.NewMemo(1 << 16)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func want(t testing.TB, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Fatalf("got error %v, want %v", got, want)
	}
}

func random() *rand.ChaCha8 { return rand.NewChaCha8([32]byte{}) }

// newBatch has the first voters of the roll, in some referenda or in both.
func newBatch(size int, referenda ...int) *shuffletest.Batch {
	return shuffletest.NewBatch(shuffletest.Config{Federation: town(), Voters: shuffletest.First(size), Lanes: referenda, Term: 7, Memo: memo})
}

// span returns count positions in a row.
func span(from, count int) []int { return shuffletest.First(from + count)[from:] }

// stakeOf returns that of a position in the first of its lanes, and tagOf its tag.
func stakeOf(b *shuffletest.Batch, position int) *shuffle.Stake {
	s := b.Seats[position]
	s.Prepare()
	return s.Stakes[slices.Collect(s.Wants.All())[0]]
}

func tagOf(b *shuffletest.Batch, position int) shuffle.Tag {
	b.Seats[position].Prepare()
	return b.Seats[position].Ballots[0].Tag(town().Manifest, 0)
}

func stakesOf(b *shuffletest.Batch) (stakes []shuffle.Stakes) {
	for _, s := range b.Seats {
		stakes = append(stakes, s.Stakes)
	}
	return stakes
}

// rewrite lets a seat change its answer, and signs that again.
func rewrite(s *shuffletest.Seat, change func(*shuffle.Answer)) {
	s.Rewrite = func(frame []byte) []byte {
		sent := must.Get(protocol.ParseAnswer(frame[1:]))
		a := must.Get(shuffle.ParseAnswer(sent.Body))
		change(a)
		sent.Body = a.Sign(town().Manifest, 0, &s.Credential)
		return sent.Frame()
	}
}

// answerOf returns a seat's answer to its batch's roster, which the office has yet to get.
func answerOf(b *shuffletest.Batch, position int) []byte {
	invitation := b.Invite().Encode()
	body, _, err := b.Seats[position].Answer(invitation, b.Seats[position].Wants)
	must.Do(err)
	return body
}

func checkTranscript(b []byte) (shuffle.Result, error) {
	return shuffle.CheckTranscript(town().Manifest, 0, town().Rolls[0], b)
}

// checkIssued fails unless a run issues exactly the tokens of those who stayed, in
// the lanes that a floor of them wanted, and returns exactly their envelopes.
func checkIssued(t *testing.T, b *shuffletest.Batch, end *shuffle.Issue, gone ...int) {
	t.Helper()
	result, err := checkTranscript(end.Transcript)
	check(t, err)
	if result.Run != b.Invite().Run || result.Run.Term() != b.Term || result.KeySet != b.Draft.KeySet ||
		result.Members != shuffle.Without(shuffle.AllPositions(len(b.Seats)), gone...) || !result.Holds(town().Manifest, end.Envelopes) {
		t.Fatalf("wrong run, keys, envelopes or members: %v", slices.Collect(result.Members.All()))
	}
	var issued []int
	for _, referendum := range b.Lanes {
		var tags []shuffle.Tag
		var voters []int
		var envelopes []shuffle.Envelope
		for position := range result.Members.All() {
			s := b.Seats[position]
			for _, ballot := range s.Ballots {
				if ballot.Referendum == referendum {
					tags, voters = append(tags, ballot.Tag(town().Manifest, 0)), append(voters, b.Voters[position])
					envelopes = append(envelopes, s.Stakes[referendum].Envelope())
				}
			}
		}
		if len(tags) < federation.MinFloor {
			continue
		}
		i := len(issued)
		issued = append(issued, referendum)
		slices.SortFunc(envelopes, bytes.Compare)
		switch {
		case !bytes.Equal(result.Polynomials[i].Append(nil), shuffle.NewPolynomial(tags).Append(nil)):
			t.Fatalf("the roots in referendum %d are not the members' tags", referendum)
		case !slices.Equal(result.Voters[i], voters):
			t.Fatalf("referendum %d spends the entitlements of %v", referendum, result.Voters[i])
		case !slices.EqualFunc(end.Envelopes[i], envelopes, bytes.Equal):
			t.Fatalf("the envelopes in referendum %d are not the members', in the order of their bytes", referendum)
		}
	}
	if !slices.Equal(result.Lanes, issued) || !slices.Equal(end.Lanes, issued) {
		t.Fatalf("referenda %v are issued, want %v", result.Lanes, issued)
	}
}

// play plays a run that must be issued to all but the dropouts and some others.
func play(t *testing.T, b *shuffletest.Batch, absent []int, others ...int) shuffletest.End {
	t.Helper()
	end, err := b.Play(absent...)
	check(t, err)
	checkIssued(t, b, &end.Issue, slices.Concat(absent, others)...)
	return end
}

// jam plays a run that must be jammed, and returns its evidence.
func jam(t testing.TB, b *shuffletest.Batch, absent ...int) []byte {
	t.Helper()
	end, err := b.Play(absent...)
	want(t, err, shuffle.ErrJammed)
	return end.Evidence
}

// checkVerdict fails unless evidence names exactly the cheats, by position.
func checkVerdict(t *testing.T, b *shuffletest.Batch, evidence []byte, cheats map[int]shuffle.Offence) shuffle.Verdict {
	t.Helper()
	got, err := shuffle.Blame(town().Manifest, evidence)
	check(t, err)
	var expect []shuffle.Cheat
	for position, s := range b.Seats {
		if cheats[position] != 0 {
			expect = append(expect, shuffle.Cheat{Credential: s.Credential.Public(), Offence: cheats[position]})
		}
	}
	if got.Run != b.Invite().Run || got.Office != 0 || !slices.Equal(got.Cheats, expect) {
		t.Fatalf("the verdict names %v, want %v", got.Cheats, expect)
	}
	return got
}
