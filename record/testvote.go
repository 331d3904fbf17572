package record

import (
	"sync"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/lodging"
)

// A test's ballots hide nothing, since each code's answer is public. So both sides of its key come from the manifest's
// hash. Decrypting its count thus uses no secret of the vote, and a key set has nothing of the test for voters to fetch
// or check. The office and its holders still need their real secrets for its mixes.

// testPart returns one side of the key to which an office's test ballots are encrypted.
func testPart(m *federation.Manifest, office, test int, side elgamal.Side) *elgamal.SecretPart {
	return elgamal.Derive(m.Hash, elgamal.Scope(m.Hash, office, test), side, Choices(m, test))
}

// prepareTestLane leaves the work to whoever first asks for the lane, which no resident's device does. Only a false
// lodging key can make it fail, and the lane of any question has shown that already.
func (k *KeySet) prepareTestLane(own lodging.Key) (err error) {
	k.testLane = sync.OnceValues(func() (*lodging.Lane, error) { return k.newTestLane(own) })
	if len(k.lanes) == 0 {
		_, err = k.testLane()
	}
	return err
}

func (k *KeySet) newTestLane(own lodging.Key) (*lodging.Lane, error) {
	m, office := k.manifest, k.Office()
	test, _ := m.Test()
	key := must.Get(elgamal.NewKey(elgamal.Scope(m.Hash, office, test), Choices(m, test),
		testPart(m, office, test, elgamal.Office).Public(), testPart(m, office, test, elgamal.Holders).Public()))
	return lodging.NewLane(m, office, test, lodging.Keys{Set: k.hash, Ballots: key, Office: own, Holders: k.deal.lodgingKey})
}
