package record

import (
	"crypto/sha256"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/shuffle"
	"referendum/sig"
)

// A log has no two ballots of one identity. That of a run's ballot is its token, which the run has issued. Nobody issues
// the token of a lodged ballot, and the device that knows its secret can encrypt any choice with it. If the token were its
// identity, an accomplice could lodge another choice first, and hers would be dropped although a second device finds it sound.
// So its identity is its ciphertext, and only a ballot with her very choice can take its place.

// identityOf returns that of a ballot which is in a mixed batch, or not.
func identityOf(m *federation.Manifest, ballot elgamal.Ballot, lodged bool) sig.PublicKey {
	if !lodged || m.Version < federation.SteadyVersion {
		return ballot.Token()
	}
	return sha256.Sum256(ballot.Sum())
}

// Identity returns that of an encrypted ballot, as it stands under its batch.
func (b *Ballot) Identity(m *federation.Manifest) sig.PublicKey {
	if !isPool(b.Run) {
		return b.Token
	}
	return identityOf(m, elgamal.Ballot(b.Encrypted), true)
}

func isPool(run shuffle.RunID) bool {
	_, _, pooled := PoolOf(run)
	return pooled
}
