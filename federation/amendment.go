package federation

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"referendum/sig"
	"referendum/wire"
)

const (
	amendmentsHeader  = "referendum amendments\n"
	amendmentsVersion = 1

	purposeAmendment sig.Purpose = "amendment"

	// MaxServerAmendments is how often one server can be amended in a vote.
	MaxServerAmendments = 16
	// MaxAmendmentBytes bounds the encoding of a list of one amendment.
	MaxAmendmentBytes = 640
	// MaxAmendmentsBytes bounds that of any list.
	MaxAmendmentsBytes = 8 << 20
	// leastAmendmentBytes keeps a false count from taking much more memory than its input.
	leastAmendmentBytes = 128
)

// ErrOtherAmendments means that a list of amendments is not of this manifest.
var ErrOtherAmendments = errors.New("the amendments are those of another vote")

// An Amendment gives one replica or added door a new key and an address, in mid-vote. Even a mere move
// takes a new key, so that the machine that was left behind can never take its place back.
//
// It is signed by the server's key in the manifest, by the new key, and by two officials. A thief of the
// first key lacks the officials, and the officials of a parent cannot take over a server without its operator.
// It depends on no other amendment, so amendments may arrive in any order.
type Amendment struct {
	Server ReplicaID
	Dated  time.Time // in whole seconds; the latest amendment of a server is in force
	Replica

	byServer, byNewKey sig.Signature
	officials          []OfficialSignature // by ascending position in [Manifest.amenders]
}

// NewAmendment returns an amendment that only officials have yet to sign. The first key is a server's key in the
// manifest. It is dated after all known amendments of that server, whatever the clock says.
func NewAmendment(m *Manifest, frozen, next *sig.PrivateKey, address string, now time.Time) (*Amendment, error) {
	id, found := m.FindReplica(frozen.Public())
	if !found {
		return nil, errors.New("the key belongs to no server in this manifest")
	}
	a := &Amendment{Server: id, Dated: now.UTC().Truncate(time.Second), Replica: Replica{Address: address, Key: next.Public()}}
	earlier := m.amended.load().byServer[id]
	if len(earlier) >= MaxServerAmendments {
		return nil, m.errTooOften(id)
	}
	if len(earlier) > 0 && !a.Dated.After(earlier[0].Dated) {
		a.Dated = earlier[0].Dated.Add(time.Second)
	}
	a.byServer, a.byNewKey = frozen.Sign(a.Hash(m)), next.Sign(a.Hash(m))
	return a, a.Check(m)
}

// Hash is what all its signers sign. It identifies the amendment, whichever officials those are.
func (a *Amendment) Hash(m *Manifest) sig.Digest {
	return sig.Hash(m.Hash, purposeAmendment, a.appendBody(nil))
}

// amenders lists the officials who may sign for an office's servers: its own, and then its parent's.
func (m *Manifest) amenders(office int) []sig.PublicKey {
	o := &m.Offices[office]
	if o.Parent < 0 {
		return o.Officials
	}
	return slices.Concat(o.Officials, m.Offices[o.Parent].Officials)
}

// Sign adds an official's signature to a checked amendment, unless it has that one or is complete.
func (a *Amendment) Sign(m *Manifest, key *sig.PrivateKey) error {
	official := slices.Index(m.amenders(a.Server.Office), key.Public())
	if official < 0 {
		return fmt.Errorf("the key is not that of an official whom the manifest names for %s or its parent", m.Offices[a.Server.Office].ID)
	}
	at, signed := slices.BinarySearchFunc(a.officials, official, func(s OfficialSignature, i int) int { return s.Official - i })
	if !signed && !a.Complete() {
		a.officials = slices.Insert(a.officials, at, OfficialSignature{official, key.Sign(a.Hash(m))})
	}
	return nil
}

// Complete reports whether enough officials have signed.
func (a *Amendment) Complete() bool { return len(a.officials) == OfficialsQuorum }

// Check verifies an amendment from outside, with the signatures that it has so far.
func (a *Amendment) Check(m *Manifest) error {
	switch _, taken := m.FindReplica(a.Key); {
	case m.Version < LodgingVersion:
		return fmt.Errorf("a manifest of version %d cannot be amended", m.Version)
	case !m.hasServer(a.Server):
		return errors.New("an amendment names no server of the manifest")
	case taken:
		return errors.New("an amendment names a key that the manifest has already")
	case !inRange(a.Dated):
		return errors.New("an amendment must be dated in the years 1970 to 2199")
	case !a.isSigned(m):
		return fmt.Errorf("the amendment of %s is %w", m.ReplicaName(a.Server), ErrNotSigned)
	}
	return CheckAddress(a.Address)
}

func (a *Amendment) isSigned(m *Manifest) bool {
	digest, officials, next := a.Hash(m), m.amenders(a.Server.Office), 0
	for _, s := range a.officials {
		if s.Official < next || s.Official >= len(officials) {
			return false
		}
		// One person may be an official of both offices, and has only the first of those positions.
		if key := officials[s.Official]; slices.Index(officials, key) != s.Official || !key.Verify(digest, s.Signature) {
			return false
		}
		next = s.Official + 1
	}
	return m.frozenServer(a.Server).Key.Verify(digest, a.byServer) && a.Key.Verify(digest, a.byNewKey)
}

func (m *Manifest) hasServer(id ReplicaID) bool { return m.HasReplica(id) || m.IsDoor(id) }

func (m *Manifest) errTooOften(id ReplicaID) error {
	return fmt.Errorf("%s has been amended %d times, which is the limit", m.ReplicaName(id), MaxServerAmendments)
}

// CompareAmendments orders amendments from the earliest. All who know two agree which is later.
func CompareAmendments(a, b *Amendment) int {
	return cmp.Or(a.Dated.Compare(b.Dated), bytes.Compare(a.appendBody(nil), b.appendBody(nil)))
}

func (a *Amendment) saysTheSame(b *Amendment) bool {
	return a.Server == b.Server && a.Dated.Equal(b.Dated) && a.Replica == b.Replica
}

func (a *Amendment) appendBody(b []byte) []byte {
	b = wire.AppendU8(wire.AppendU16(b, a.Server.Office), a.Server.Replica)
	return appendReplica(wire.AppendU64(b, uint64(a.Dated.Unix())), a.Replica)
}

func appendAmendment(b []byte, a *Amendment) []byte {
	b = append(append(a.appendBody(b), a.byServer[:]...), a.byNewKey[:]...)
	return wire.AppendList(b, a.officials, func(b []byte, s OfficialSignature) []byte {
		return append(wire.AppendU8(b, s.Official), s.Signature[:]...)
	})
}

func readAmendment(r *wire.Reader) *Amendment {
	a := &Amendment{Server: ReplicaID{r.U16(), r.U8()}, Dated: time.Unix(int64(r.U64()), 0).UTC(), Replica: readReplica(r)}
	r.Fill(a.byServer[:])
	r.Fill(a.byNewKey[:])
	a.officials = wire.ReadList(r, OfficialsQuorum, func(r *wire.Reader) OfficialSignature {
		s := OfficialSignature{Official: r.U8()}
		r.Fill(s.Signature[:])
		return s
	})
	return a
}

// EncodeAmendments returns the one form in which amendments are stored and sent.
func (m *Manifest) EncodeAmendments(amendments ...*Amendment) []byte {
	return wire.AppendList(append(header(amendmentsHeader, amendmentsVersion), m.Hash[:]...), amendments, appendAmendment)
}

// ParseAmendments reads what [Manifest.EncodeAmendments] wrote. It checks only the form, and that they name this vote.
func (m *Manifest) ParseAmendments(data []byte) ([]*Amendment, error) {
	if len(data) > MaxAmendmentsBytes {
		return nil, fmt.Errorf("the amendments are larger than %d bytes", MaxAmendmentsBytes)
	}
	r, _ := readHeader(data, amendmentsHeader, amendmentsVersion)
	vote := r.Take(len(m.Hash))
	amendments := wire.ReadList(r, len(data)/leastAmendmentBytes, readAmendment)
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("reading amendments: %w", err)
	}
	if !bytes.Equal(vote, m.Hash[:]) {
		return nil, ErrOtherAmendments
	}
	return amendments, nil
}
