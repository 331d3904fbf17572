package ballotbox

import (
	"referendum/federation"
	"referendum/internal/node/replica"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// Entries and effects both start with the version, one of these kinds and a run
// id, which is zero in those that are of no run.
const (
	version = 2

	kindHoldV2     = 1
	kindIssueV2    = 2
	kindVoid       = 3
	kindVerdict    = 4
	kindUnopenedV2 = 5
	kindClose      = 6
	kindOrder      = 7
	// Kinds 8, 9 and 11 were notes of the line, gatherings and roll calls, up to release 0.8.0, and
	// kind 21 was the pulse up to 0.10.0. They change nothing.

	kindClock   = 10
	kindLapse   = 12
	kindIssueV3 = 16 // as release 0.7.0 wrote it; only its bundle differs
	kindIssue   = 17
	kindLodge   = 18
	kindMixed   = 19
	kindWaiters = 22
	kindPulse   = 45

	kindSecondedClose = 46 // its effect has kindClose
	kindLostBatch     = 47

	kindWithdrawal = 27 // up to release 0.9.0 it had kindOrder, under which no paper polls bar it
)

// effectIssued is the kind of an issued run's effect. Up to release 0.8.0 that had its entry's kind.
const effectIssued = 37

// effectLoss is that of an entry with [replica.Entry.AcceptsLoss]. No entry has this kind.
const effectLoss = 53

const headSize = 2 + len(shuffle.RunID{})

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

// IssueHead returns how the entry that issues a run begins.
func IssueHead(run shuffle.RunID) []byte { return head(kindIssue, run, 0) }

func readCipher(r *wire.Reader) (c sig.Cipher) {
	r.Fill(c[:])
	return c
}

// VoidEntry returns the entry that ends a run which saves no ballot.
func VoidEntry(run shuffle.RunID) []byte { return head(kindVoid, run, 0) }

// VerdictEntry returns the entry that ends a jammed run, and names its cheats.
func VerdictEntry(run shuffle.RunID, evidence []byte) []byte {
	return append(head(kindVerdict, run, len(evidence)), evidence...)
}

func appendRequest(b []byte, q federation.Request) []byte { return q.Append(b) }

// Proof returns the transcript or evidence in the entry that [Box.Entry] names.
func Proof(entry []byte) ([]byte, error) {
	if isV1(entry) {
		claim, err := parseClaimV1(entry)
		return claim.proof, err
	}
	kind, _, r := split(entry)
	switch kind {
	case kindIssue, kindIssueV3:
		return r.Bytes(maxField), r.Err()
	case kindHoldV2:
		r.Bytes(maxField)
	}
	proof := r.Rest()
	return proof, r.Done()
}
