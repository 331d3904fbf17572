package recordtest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"referendum/elgamal"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

var keySets sync.Map // by manifest and office

// Key returns the key that KeySet gives an office for a referendum.
func Key(f *federationtest.Federation, office, referendum int) *elgamal.Key {
	set, _ := keySets.LoadOrStore(elgamal.Scope(f.Manifest.Hash, office, 0), sync.OnceValue(func() *record.KeySet { return KeySet(f, office) }))
	return set.(func() *record.KeySet)().Key(referendum)
}

// Ballot returns an office's ballot of some choice. Its secret follows from its other arguments.
func Ballot(f *federationtest.Federation, office int, run shuffle.RunID, referendum, number, choice int) record.Ballot {
	return record.Encrypt(Key(f, office, referendum), run, referendum, Secret(run, referendum, number), choice)
}

// Intake returns what a box admits of some encrypted ballots, which are all of one
// referendum and are checked under the office's key.
func Intake(key *elgamal.Key, box *record.Box, ballots ...record.Ballot) record.Intake {
	var encrypted []elgamal.Ballot
	for _, ballot := range ballots {
		encrypted = append(encrypted, elgamal.Ballot(ballot.Encrypted))
	}
	return box.Admit(func(sig.PublicKey) bool { return true }, record.CheckBallots(key, encrypted))
}

// Batch returns a batch whose tokens are those of some ballots. No transcript stands behind it.
func Batch(f *federationtest.Federation, office int, run shuffle.RunID, ballots ...record.Ballot) record.Batch {
	tags := make([]shuffle.Tag, len(ballots))
	for i := range ballots {
		tags[i] = ballots[i].Tag(f.Manifest, office)
	}
	return record.Batch{Run: run, Transcript: record.HashTranscript(run[:]), Polynomial: shuffle.NewPolynomial(tags)}
}

// Save saves a batch of an office's ballots in its box.
func Save(f *federationtest.Federation, office int, box *record.Box, ballots ...record.Ballot) {
	first := ballots[0]
	box.Save(Batch(f, office, first.Run, ballots...), Intake(Key(f, office, first.Referendum), box, ballots...))
}

// Closing returns the closing of a log that has encrypted ballots, without its keys.
func Closing(log *record.SealedLog) record.Closing {
	s := log.Seal()
	return record.Closing{Office: s.Office, Referendum: s.Referendum, Size: s.Size, Root: s.Root, Saved: log.Saved(), Sum: log.Sum()}
}

// Counted returns a log's seal with its counts.
func Counted(f *federationtest.Federation, log *record.SealedLog) *record.Seal {
	if log.Sum() == nil {
		return log.Seal()
	}
	return Opening(f, Closing(log)).Count(log.Seal())
}

// Decrypt returns one ballot's choice, as its office and a holder could find it together.
func Decrypt(f *federationtest.Federation, keys *record.KeySet, ballot record.Ballot) int {
	closing := record.Closing{Referendum: ballot.Referendum, Size: 1, Saved: 1, Sum: elgamal.Ballot(ballot.Encrypted).Sum()}
	w := Warrant(f, keys, closing)
	share := must.Get(w.Share(keys.Dealer(), f.Secrets[keys.Dealer()][0]))
	return slices.Index(must.Get(w.Open(share, f.Secrets[keys.Office()][0])).Counts, 1)
}

// Secret returns the seed that some names give a test's ballot.
func Secret(n ...any) elgamal.Secret {
	return sig.Hash([32]byte{}, "test ballot", fmt.Appendln(nil, n...))
}

// FilledBox returns a box whose log has so many entries, in batches of up to 100 ballots,
// and those ballots. They are random bytes, to be quick, and their sum decrypts to that
// many of the first option.
func FilledBox(f *federationtest.Federation, office, referendum, entries int) (box *record.Box, all []record.Ballot) {
	m, random := f.Manifest, rand.NewChaCha8([32]byte{byte(office)})
	box, choices := record.NewBox(m, office, referendum), record.Choices(m, referendum)
	sum, power := elgamal.EmptySum(choices), Key(f, office, referendum).Encrypt(Secret(), 0).Sum()
	for n := entries - (entries+100)/101; n > 0; n /= 2 {
		if n%2 == 1 {
			sum = must.Get(elgamal.Add(sum, power))
		}
		power = must.Get(elgamal.Add(power, power))
	}
	for ; entries > 0; entries -= 101 {
		run, ballots := shuffle.RunID(sig.Random(random)), make([][]byte, min(entries-1, 100))
		for i := range ballots {
			ballots[i] = make([]byte, elgamal.BallotSize(choices))
			_, _ = random.Read(ballots[i]) // it never fails
		}
		slices.SortFunc(ballots, bytes.Compare)
		encoded := wire.AppendU16(append([]byte{byte(choices)}, sum...), len(ballots))
		intake := record.ReadIntake(wire.NewReader(append(encoded, slices.Concat(ballots...)...)))
		saved := intake.Ballots(run, referendum)
		box.Save(Batch(f, office, run, saved...), intake)
		all = append(all, saved...)
	}
	return box, all
}
