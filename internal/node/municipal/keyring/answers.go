package keyring

import (
	"bytes"
	"errors"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// answers holds the last statement that each of the holders' replicas has signed on one matter.
type answers map[federation.ReplicaID]federation.Statement

func (a answers) lacks(id federation.ReplicaID) bool { return a[id].Signatures == nil }

// take keeps a replica's answer. It returns the statement of all in that office who have said the same.
func (k *Keyring) take(a answers, purpose sig.Purpose, from federation.ReplicaID, encoded []byte) (federation.Statement, error) {
	r := wire.NewReader(encoded)
	s := federation.ReadStatement(r)
	if r.Done() != nil || s.Office != from.Office || len(s.Signatures) != 1 || s.Signatures[0].Replica != from.Replica {
		return s, errors.New("it is not a statement of its sender")
	}
	if err := k.m.CheckSigned(purpose, s, k.Memo); err != nil {
		return s, err
	}
	a[from] = s
	return a.together(s.Office, s.Body), nil
}

// together joins the signatures of one office's replicas on a body.
func (a answers) together(office int, body []byte) federation.Statement {
	joint := federation.Statement{Office: office, Body: body}
	for i := range federation.MaxReplicas {
		if s := a[federation.ReplicaID{Office: office, Replica: i}]; bytes.Equal(s.Body, body) {
			joint.Signatures = append(joint.Signatures, s.Signatures...)
		}
	}
	return joint
}

func (k *Keyring) isMajority(s federation.Statement) bool {
	return len(s.Signatures) >= k.m.Offices[s.Office].Majority()
}
