package federation

import (
	"errors"
	"fmt"
	"slices"

	"referendum/sig"
)

// A large office adds doors: processes that take voters' connections and pass their frames
// to the leader. A door has no log, no vote and none of the office's secrets. Its
// [ReplicaID] follows those of the replicas, and no signature of it counts as a replica's.

// Servers returns the office's replicas, and then its added doors, as they were frozen.
func (o *Office) Servers() []Replica { return slices.Concat(o.Replicas, o.Doors) }

// IsDoor reports whether an id from outside names an added door.
func (m *Manifest) IsDoor(id ReplicaID) bool {
	if !m.HasOffice(id.Office) {
		return false
	}
	office := &m.Offices[id.Office]
	return id.Replica >= len(office.Replicas) && id.Replica-len(office.Replicas) < len(office.Doors)
}

// SignedByDoor reports whether a statement has one true signature, and that of an added door.
func (m *Manifest) SignedByDoor(purpose sig.Purpose, s Statement, memo *sig.Memo) bool {
	if len(s.Signatures) != 1 {
		return false
	}
	id := ReplicaID{s.Office, s.Signatures[0].Replica}
	return m.IsDoor(id) && m.SignedBy(id, m.StatementDigest(purpose, s.Office, s.Body), s.Signatures[0].Signature, memo)
}

func (o *Office) checkDoors(municipal bool) error {
	switch {
	case len(o.Doors) > 0 && !municipal:
		return errors.New("only an office that takes votes has doors")
	case len(o.Doors) > MaxDoors:
		return fmt.Errorf("it has %d doors, and may have %d", len(o.Doors), MaxDoors)
	}
	return nil
}
