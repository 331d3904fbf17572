package extension

import (
	"bytes"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// A town that has closed in spite of its intent or appeal says so. Whoever has logged that plea logs this too,
// since the town may be gone when it is needed.

// disclaimerMark is the first byte of that entry, which is its own effect. The town's statement of topicEnded follows.
const disclaimerMark = 0x8a

func (l *Ledger) lacksDisclaimer(s subject) bool {
	return !l.disclaimed[s] && (!l.intents[s].closes.IsZero() || !l.appeals[s].closes.IsZero())
}

// takeDisclaimer takes the word of one of the town's replicas.
func (l *Ledger) takeDisclaimer(from federation.ReplicaID, signature sig.Signature, s subject) {
	if from.Office != s.office || !l.lacksDisclaimer(s) {
		return
	}
	if l.closedBy[s] == nil {
		l.closedBy[s] = voices{}
	}
	l.closedBy[s][from] = signature
	for _, statement := range l.closedBy[s].statements(l.Manifest, []int{s.office}, endedAnswer(s)) {
		l.disclaimerBacklog.Offer(s, statement.Append([]byte{disclaimerMark}))
	}
}

// readDisclaimer checks no signature.
func readDisclaimer(entry []byte) (_ subject, _ federation.Statement, wellFormed bool) {
	r := wire.NewReader(entry[1:])
	statement := federation.ReadStatement(r)
	s := readSubject(wire.NewReader(bytes.TrimPrefix(statement.Body, []byte{version, topicEnded})))
	return s, statement, r.Done() == nil && statement.Office == s.office && bytes.Equal(statement.Body, endedAnswer(s))
}

func (l *Ledger) openDisclaimer(entry []byte) (_ subject, isNews bool) {
	s, statement, wellFormed := readDisclaimer(entry)
	return s, wellFormed && l.lacksDisclaimer(s) && l.Manifest.CheckMajority(purposeAnswer, statement, nil) == nil
}

func (l *Ledger) applyDisclaimer(effect []byte) {
	s, _, _ := readDisclaimer(effect)
	l.disclaimed[s] = true
	l.disclaimerBacklog.Settle(s)
}
