package ballotbox

import (
	"referendum/federation"
	"referendum/internal/node/replica"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// Entries and effects both start with the version, one of these kinds and a run
// id, which is zero from kindClose on.
const (
	version = 2

	kindHold     = 1
	kindIssue    = 2
	kindVoid     = 3
	kindVerdict  = 4
	kindUnopened = 5 // as an effect: the run is void because its relay lied, in whatever way
	kindClose    = 6
	kindOrder    = 7
	// Kind 8 was a note of the line in release 0.6.0. It changes nothing.

	kindGathering = 9
	kindClock     = 10
)

// maxField bounds any part of an entry or effect.
const maxField = replica.MaxEntry

// MaxRequests is the most requests in a close.
const MaxRequests = maxField / 2 / federation.RequestSize

func head(kind int, run shuffle.RunID, size int) []byte {
	return append(append(make([]byte, 0, 64+size), version, byte(kind)), run[:]...)
}

// split returns kind 0 for an empty entry or effect.
func split(entry []byte) (kind int, run shuffle.RunID, rest *wire.Reader) {
	rest = wire.NewReader(entry)
	rest.Version(version)
	kind = rest.U8()
	rest.Fill(run[:])
	if rest.Err() != nil {
		kind = 0
	}
	return kind, run, rest
}

// HoldEntry returns the entry that holds a run.
func HoldEntry(spare *shuffle.Spare, transcript []byte) []byte {
	encoded := spare.Append(nil)
	return append(wire.AppendBytes(head(kindHold, spare.Run, len(encoded)+len(transcript)), encoded), transcript...)
}

// issueEntry returns the entry that issues a held run. With the cipher of each
// envelope, the other replicas need no key agreement.
func issueEntry(run shuffle.RunID, key sig.Cipher, ciphers []sig.Cipher) []byte {
	b := append(head(kindIssue, run, len(key)*(1+len(ciphers))), key[:]...)
	return wire.AppendList(b, ciphers, func(b []byte, c sig.Cipher) []byte { return append(b, c[:]...) })
}

// IssueHead returns how the entry that issues a run begins.
func IssueHead(run shuffle.RunID) []byte { return head(kindIssue, run, 0) }

func readCipher(r *wire.Reader) (c sig.Cipher) {
	r.Fill(c[:])
	return c
}

// VoidEntry returns the entry that ends a run which is not held.
func VoidEntry(run shuffle.RunID) []byte { return head(kindVoid, run, 0) }

// VerdictEntry returns the entry that ends a jammed run, and names its cheats.
func VerdictEntry(run shuffle.RunID, evidence []byte) []byte {
	return append(head(kindVerdict, run, len(evidence)), evidence...)
}

// UnopenedEntry returns the entry that voids a held run, on the word of two other
// relays that its spare has no key for them.
func UnopenedEntry(run shuffle.RunID, first, second shuffle.RelaySignature) []byte {
	return second.Append(first.Append(head(kindUnopened, run, 0)))
}

func appendRequest(b []byte, q federation.Request) []byte { return q.Append(b) }

// Proof returns the transcript or evidence in the entry that [Box.Entry] names.
func Proof(entry []byte) ([]byte, error) {
	if isV1(entry) {
		claim, err := parseClaimV1(entry)
		return claim.proof, err
	}
	kind, _, r := split(entry)
	if kind == kindHold {
		r.Bytes(maxField)
	}
	proof := r.Rest()
	return proof, r.Done()
}
