package holder

import (
	"bytes"
	"errors"
	"iter"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// Answers is where an office joins the signatures of its holders' replicas on one matter.
// It keeps the last statement of each.
type Answers struct {
	m       *federation.Manifest
	office  int
	purpose sig.Purpose
	memo    *sig.Memo
	last    map[federation.ReplicaID]federation.Statement
}

// NewAnswers returns the state before any of an office's holders has answered. The memo may be nil.
func NewAnswers(m *federation.Manifest, office int, purpose sig.Purpose, memo *sig.Memo) *Answers {
	return &Answers{m: m, office: office, purpose: purpose, memo: memo, last: map[federation.ReplicaID]federation.Statement{}}
}

// Lacks reports whether a replica has yet to answer.
func (a *Answers) Lacks(id federation.ReplicaID) bool { return a.last[id].Signatures == nil }

// Take checks and keeps a replica's answer, and returns the body that it signed.
func (a *Answers) Take(from federation.ReplicaID, encoded []byte) ([]byte, error) {
	r := wire.NewReader(encoded)
	s := federation.ReadStatement(r)
	if r.Done() != nil || s.Office != from.Office || len(s.Signatures) != 1 || s.Signatures[0].Replica != from.Replica {
		return nil, errors.New("it is not a statement of its sender")
	}
	if err := a.m.CheckSigned(a.purpose, s, a.memo); err != nil {
		return nil, err
	}
	a.last[from] = s
	return s.Body, nil
}

// Of joins the signatures of one holder's replicas on a body, and reports whether they are its majority.
func (a *Answers) Of(holder int, body []byte) (joint federation.Statement, isMajority bool) {
	joint = federation.Statement{Office: holder, Body: body}
	for i := range a.m.Offices[holder].Replicas {
		if s := a.last[federation.ReplicaID{Office: holder, Replica: i}]; bytes.Equal(s.Body, body) {
			joint.Signatures = append(joint.Signatures, s.Signatures...)
		}
	}
	return joint, len(joint.Signatures) >= a.m.Offices[holder].Majority()
}

// Saying returns the holders whose majority has signed a body, and their statements.
func (a *Answers) Saying(body []byte) (holders []int, statements []federation.Statement) {
	for _, holder := range a.m.Recorders(a.office) {
		if s, isMajority := a.Of(holder, body); isMajority {
			holders, statements = append(holders, holder), append(statements, s)
		}
	}
	return holders, statements
}

// Contradicts reports whether a holder's majority has signed some other body than this one.
func (a *Answers) Contradicts(holder int, body []byte) bool {
	for id, s := range a.last {
		if _, isMajority := a.Of(holder, s.Body); isMajority && id.Office == holder && !bytes.Equal(s.Body, body) {
			return true
		}
	}
	return false
}

// Replicas yields the replicas of all offices that a town may ask about a topic.
func Replicas(m *federation.Manifest, office int, topic Topic) iter.Seq[federation.ReplicaID] {
	return func(yield func(federation.ReplicaID) bool) {
		for _, holder := range topic.Offices(m, office) {
			for i := range m.Offices[holder].Replicas {
				if !yield(federation.ReplicaID{Office: holder, Replica: i}) {
					return
				}
			}
		}
	}
}
