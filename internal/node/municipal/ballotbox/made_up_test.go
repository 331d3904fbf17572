package ballotbox

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"referendum/elgamal"
	"referendum/internal/node/replica"
	"referendum/lodging"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// A Faker fills a box with entries of the true forms and sizes, whose ballots and proofs are random bytes.
// True ones would take hours for a city. It gives each the finding that true ones would get.
type Faker struct {
	*Box
	// Log stores an entry, and returns it with its index and term.
	Log func(data []byte) replica.Entry
	// Save stores the effect of the last entry.
	Save   func(effect []byte)
	Random *rand.ChaCha8
}

func (f *Faker) add(data []byte, found *finding) {
	e := f.Log(data)
	e.Finding = found
	effect := f.Judge(e)
	f.Apply(e, effect)
	f.Save(effect)
}

func (f *Faker) bytes(n int) []byte {
	b := make([]byte, n)
	_, _ = f.Random.Read(b) // it never fails
	return b
}

// sorted returns so many random texts of one size.
func (f *Faker) sorted(count, size int) [][]byte {
	return slices.SortedFunc(slices.Chunk(f.bytes(count*size), size), bytes.Compare)
}

func (f *Faker) choices(lane int) int { return record.Choices(f.manifest, f.own().Referenda[lane]) }

// Shuffle issues a run of some voters, in all lanes.
func (f *Faker) Shuffle(voters []int) {
	const transcriptBytesPerVoter, transcriptBytesPerBallot = 600, 32
	run, sealer := shuffle.RunID(append(wire.AppendU64(nil, 1), f.bytes(24)...)), sig.NewSealer(f.Random, f.gateway.Public)
	x := &issue{
		transcript: f.bytes(len(voters) * (transcriptBytesPerVoter + len(f.lanes)*transcriptBytesPerBallot)),
		referenda:  f.own().Referenda, allIssued: true,
		result: &shuffle.Result{Run: run, Members: shuffle.AllPositions(len(voters)), KeySet: f.keys.Hash(), Lanes: f.own().Referenda},
	}
	for lane, referendum := range x.referenda {
		var ballots []elgamal.Ballot
		var envelopes []shuffle.Envelope
		var tags []shuffle.Tag
		for _, ballot := range f.sorted(len(voters), elgamal.BallotSize(f.choices(lane))) {
			cast := record.Ballot{Referendum: referendum, Token: sig.PublicKey(ballot), Encrypted: string(ballot)}
			ballots, envelopes, tags = append(ballots, ballot), append(envelopes, cast.Envelope(f.manifest, f.office, sealer)), append(tags, cast.Tag(f.manifest, f.office))
		}
		x.envelopes, x.ciphers = append(x.envelopes, envelopes), append(x.ciphers, slices.Repeat([]sig.Cipher{f.gateway.CipherOf(envelopes[0])}, len(voters)))
		x.ballots = append(x.ballots, record.AlreadyChecked(ballots, elgamal.EmptySum(f.choices(lane))))
		x.result.Polynomials, x.result.Voters = append(x.result.Polynomials, shuffle.NewPolynomial(tags)), append(x.result.Voters, voters)
	}
	entry := x.entry(run, f.own().Lanes())
	_, _, rest := split(entry)
	x.spans = f.readIssue(rest).spans
	f.add(entry, &finding{issue: x})
}

// Lodge has some voters lodge in all lanes, in one entry, and mixes what that cuts.
func (f *Faker) Lodge(voters []int) {
	var all []Lodgement
	for _, voter := range voters {
		for lane := range f.lanes {
			all = append(all, Lodgement{lane, lodging.Lodgement{Credential: f.roll.Key(voter), Deposit: f.bytes(lodging.DepositSize(f.choices(lane)))}})
		}
	}
	entry := LodgeEntry(all)
	f.TrustLodgements(entry)
	f.add(entry, nil)
	f.mixAll()
}

// Close closes all lanes, and mixes the rest of their pools.
func (f *Faker) Close() {
	for lane := range f.lanes {
		f.add(CloseEntry(lane, f.Closes(lane), nil), nil)
	}
	f.mixAll()
}

func (f *Faker) mixAll() {
	const proofBytesPerFace = 6 * 32
	for lane, referendum := range f.own().Referenda {
		for _, cut := range f.Cuts(lane, 9) {
			t := &lodging.Transcript{Batch: cut.Batch()}
			n := len(t.Batch.Members)
			t.Deposits = lodging.Mix{Faces: f.sorted(n, len(lodging.Stub{})), Proof: f.bytes(n * proofBytesPerFace)}
			t.Envelopes = lodging.Mix{Faces: f.sorted(n, elgamal.BallotSize(f.choices(lane))), Proof: f.bytes(n * proofBytesPerFace)}
			ballots := record.AlreadyChecked(t.Ballots(), elgamal.EmptySum(f.choices(lane)))
			f.add(MixedEntry(referendum, t), &finding{mix: &mix{lane, t, ballots}})
		}
	}
}
