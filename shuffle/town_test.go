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
	"referendum/record"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
	"referendum/sig"
)

// town has two offices, two referenda and the lowest floor.
var town = sync.OnceValue(func() *federationtest.Federation {
	spec := federationtest.Flat(333, 40)
	spec.Mixing = federation.DefaultMixing()
	spec.Mixing.Floor, spec.Mixing.Largest = federation.MinFloor, federation.MaxBatch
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

// newBatch seats the first voters of the roll, in some referenda or in both.
func newBatch(size int, referenda ...int) *shuffletest.Batch {
	return shuffletest.NewBatch(shuffletest.Config{Federation: town(), Voters: shuffletest.First(size), Lanes: referenda, Term: 7, Memo: memo})
}

// reseat has the office sign the batch's roster again, with some pad keys replaced.
func reseat(b *shuffletest.Batch, replaced map[int]sig.ExchangeKey) {
	pads, signer := slices.Clone(b.Roster.Pads), town().Signer(0, 0)
	var credentials []sig.PublicKey
	for place, s := range b.Seats {
		if key, ok := replaced[place]; ok {
			pads[place] = key
		}
		credentials = append(credentials, s.Credential.Public())
	}
	b.Roster = shuffle.NewRoster(signer, b.Term, b.Roster.Lanes, b.Roster.Keys, pads)
	b.Run = shuffle.NewRun(signer, town().Rolls[0], b.Roster, credentials)
}

// span returns count places in a row.
func span(from, count int) []int { return shuffletest.First(from + count)[from:] }

// tagOf returns the tag of a place in the first of its lanes.
func tagOf(b *shuffletest.Batch, place int) shuffle.Tag { return b.Seats[place].Ballots[0].Tag(town().Manifest, 0) }

// rewrite lets a seat change its commit and its vector, and signs both again. Either
// function may be nil.
func rewrite(s *shuffletest.Seat, commit func(*shuffle.Commit), vector func(*shuffle.Vector)) {
	s.Rewrite = func(frame []byte) []byte {
		switch kind, body := protocol.Split(frame); {
		case kind == protocol.KindCommit && commit != nil:
			c := must.Get(shuffle.ParseCommit(body))
			commit(c)
			return protocol.Frame(kind, c.Sign(&s.Credential))
		case kind == protocol.KindVector && vector != nil:
			sent := must.Get(protocol.ParseVector(body))
			v := must.Get(shuffle.ParseVector(sent.Body))
			vector(v)
			sent.Body = v.Sign(town().Manifest, 0, &s.Credential)
			return sent.Frame()
		}
		return frame
	}
}

// alterVector makes a seat commit to and send what alter makes of its vector.
func alterVector(s *shuffletest.Seat, alter func(data []byte) []byte) {
	var data []byte
	rewrite(s, func(c *shuffle.Commit) { data = alter(s.Data()); c.Bind(data) }, func(v *shuffle.Vector) { v.Data = data })
}

// overheard is what a seat sent to the office.
type overheard struct {
	commit    shuffle.Commit
	vector    shuffle.Vector
	envelopes []shuffle.Envelope
}

func overhear(s *shuffletest.Seat) *overheard {
	o := new(overheard)
	rewrite(s, func(c *shuffle.Commit) { o.commit, o.envelopes = *c, s.Envelopes() }, func(v *shuffle.Vector) { o.vector = *v })
	return o
}

func checkTranscript(b []byte) (shuffle.Result, error) {
	return shuffle.CheckTranscript(town().Manifest, 0, town().Rolls[0], b)
}

// openEnvelope reads an envelope as the office does.
func openEnvelope(run shuffle.RunID, referendum int, envelope shuffle.Envelope) (record.Ballot, bool) {
	gateway := sig.NewExchange(town().Secrets[0][0].Gateway)
	encrypted, ok := record.OpenEnvelope(town().Manifest, 0, referendum, envelope, gateway.CipherOf(envelope))
	if !ok {
		return record.Ballot{}, false
	}
	return record.Ballot{Run: run, Referendum: referendum, Token: encrypted.Token(), Encrypted: string(encrypted)}, true
}

// junk returns envelopes of zeros for the first lanes.
func junk(lanes int) (envelopes []shuffle.Envelope) {
	for referendum := range lanes {
		envelopes = append(envelopes, make(shuffle.Envelope, shuffle.EnvelopeSize(town().Manifest, referendum)))
	}
	return envelopes
}

// ballots returns the casts in each lane of a spare.
func ballots(t *testing.T, b *shuffletest.Batch, end shuffletest.End) (lanes [][]record.Ballot) {
	t.Helper()
	opened, err := end.Spare.Open(town().Manifest, 0, b.Key(end.Spare))
	check(t, err)
	for i, envelopes := range opened {
		var casts []record.Ballot
		for _, envelope := range envelopes {
			if cast, ok := openEnvelope(end.Run, end.Lanes[i], envelope); ok {
				casts = append(casts, cast)
			}
		}
		lanes = append(lanes, casts)
	}
	return lanes
}

// checkIssued fails unless a run issues exactly the tokens of those who stayed, in
// the lanes that a floor of them wanted, and its spare has exactly their ballots.
func checkIssued(t *testing.T, b *shuffletest.Batch, end shuffletest.End, gone ...int) {
	t.Helper()
	result, err := checkTranscript(end.Transcript)
	check(t, err)
	check(t, must.Get(shuffle.ParseSpare(end.Spare.Append(nil))).Check(town().Manifest, 0, &result))
	if result.Run != b.Roster.Run || result.Run.Term() != b.Term || result.Members != shuffle.Without(shuffle.AllPlaces(len(b.Seats)), gone...) {
		t.Fatalf("wrong run or members: %v", slices.Collect(result.Members.All()))
	}
	var issued []int
	read := ballots(t, b, end)
	for _, referendum := range b.Lanes {
		var tags []shuffle.Tag
		var voters []int
		var casts []record.Ballot
		for place := range result.Members.All() {
			for _, cast := range b.Seats[place].Ballots {
				if cast.Referendum == referendum {
					tags, voters, casts = append(tags, cast.Tag(town().Manifest, 0)), append(voters, b.Voters[place]), append(casts, cast)
				}
			}
		}
		if len(tags) < federation.MinFloor {
			continue
		}
		i := len(issued)
		issued = append(issued, referendum)
		switch {
		case !bytes.Equal(result.Polynomials[i].Append(nil), shuffle.NewPolynomial(tags).Append(nil)):
			t.Fatalf("the roots in referendum %d are not the members' tags", referendum)
		case !slices.Equal(result.Voters[i], voters):
			t.Fatalf("referendum %d spends the entitlements of %v", referendum, result.Voters[i])
		case len(read[i]) != len(casts) || slices.ContainsFunc(casts, func(c record.Ballot) bool { return !slices.Contains(read[i], c) }):
			t.Fatalf("the spare lacks a ballot in referendum %d", referendum)
		}
	}
	if !slices.Equal(result.Lanes, issued) || !slices.Equal(end.Lanes, issued) {
		t.Fatalf("referenda %v are issued, want %v", result.Lanes, issued)
	}
}

// play plays a run that must be issued to all but the dropouts and some others.
func play(t *testing.T, b *shuffletest.Batch, noCommit, noVector []int, others ...int) shuffletest.End {
	t.Helper()
	end, err := b.Play(noCommit, noVector)
	check(t, err)
	checkIssued(t, b, end, slices.Concat(noCommit, noVector, others)...)
	return end
}

// jam plays a run that must be jammed, and returns its evidence.
func jam(t testing.TB, b *shuffletest.Batch, noCommit, noVector []int) []byte {
	t.Helper()
	end, err := b.Play(noCommit, noVector)
	want(t, err, shuffle.ErrJammed)
	return end.Evidence
}

// checkVerdict fails unless evidence names exactly the cheats, by place.
func checkVerdict(t *testing.T, b *shuffletest.Batch, evidence []byte, cheats map[int]shuffle.Offence) {
	t.Helper()
	got, err := shuffle.Blame(town().Manifest, evidence)
	check(t, err)
	var expect []shuffle.Cheat
	for place, s := range b.Seats {
		if cheats[place] != 0 {
			expect = append(expect, shuffle.Cheat{Credential: s.Credential.Public(), Offence: cheats[place]})
		}
	}
	if got.Run != b.Roster.Run || got.Office != 0 || !slices.Equal(got.Cheats, expect) {
		t.Fatalf("the verdict names %v, want %v", got.Cheats, expect)
	}
}
