package federation

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"referendum/internal/base/must"
	"referendum/sig"
	"referendum/wire"
)

const (
	amendmentsHeader  = "referendum amendments\n"
	amendmentsVersion = 1

	purposeAmendment sig.Purpose = "amendment"

	// MaxServerAmendments is how often one server can be amended in a vote.
	MaxServerAmendments = 16
	// maxOfficeAmendmentBytes is the size at which one office's amendments are full, however few they are.
	maxOfficeAmendmentBytes = 256 << 10
	// MaxAmendmentBytes bounds the encoding of a list of one amendment.
	MaxAmendmentBytes = 640 + MaxBoardBytes
	// MaxListedBytes bounds that of one amendment or [Cutoff].
	MaxListedBytes = max(MaxAmendmentBytes, maxCutoffBytes)
	// MaxAmendmentsBytes bounds a list that is sent, and all that a reader learns from one office.
	MaxAmendmentsBytes = 8 << 20
	// MaxAmendmentsFileBytes bounds a stored list. That has what all offices have shown, and a liar may have given each of them others.
	MaxAmendmentsFileBytes = 1 << 30
	// leastAmendmentBytes keeps a false count from taking much more memory than its input.
	leastAmendmentBytes = 128
)

// ErrOtherAmendments means that a list of amendments is not of this manifest.
var ErrOtherAmendments = errors.New("the amendments are those of another vote")

// errLimit ends each error about an amendment too many.
var errLimit = errors.New("which is the limit")

// An Amendment gives one replica or added door a new key and an address, in mid-vote. Even a mere move
// takes a new key, so that the machine that was left behind can never take its place back.
//
// It is signed by the server's key in the manifest, by the new key, and by two officials. A thief of the
// first key lacks the officials, and the officials of a parent cannot take over a server without its operator.
// It depends on no other amendment and on no log, so amendments may arrive in any order, and any server can check one alone.
type Amendment struct {
	Server ReplicaID
	Dated  time.Time // in whole seconds; the latest amendment of a server is in force
	Replica

	byServer, byNewKey sig.Signature
	officials          []OfficialSignature // by ascending position in [Manifest.amenders]
	board              []byte              // if a successor has signed, the encoded [Board] of the office or of its parent

	cutoff *Cutoff // if set, only the office is set besides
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

// amenders lists the officials who may sign for an office's servers: its own, and then its parent's. They
// are those of the manifest, but an encoded board of either office takes the place of that office's list.
func (m *Manifest) amenders(office int, board []byte) ([]sig.PublicKey, error) {
	o := &m.Offices[office]
	var above []sig.PublicKey
	if o.Parent >= 0 {
		above = m.Offices[o.Parent].Officials
	}
	if len(board) == 0 {
		return slices.Concat(o.Officials, above), nil
	}
	switch b, err := m.OpenBoard(board); {
	case err != nil:
		return nil, err
	case b.Office == office:
		return slices.Concat(b.Keys, above), nil
	case b.Office == o.Parent:
		return slices.Concat(o.Officials, b.Keys), nil
	}
	return nil, errors.New("the replaced officials are those of another office")
}

// Signers returns the keys of the officials who have signed a checked amendment.
func (a *Amendment) Signers(m *Manifest) (keys []sig.PublicKey) {
	officials := must.Get(m.amenders(a.Server.Office, a.board))
	for _, s := range a.officials {
		keys = append(keys, officials[s.Official])
	}
	return keys
}

// Sign adds an official's signature to a checked amendment, unless it has that one or is complete.
// A successor brings the board that has seated them, among any others.
func (a *Amendment) Sign(m *Manifest, key *sig.PrivateKey, boards ...*Board) error {
	signatures := map[sig.PublicKey]sig.Signature{key.Public(): key.Sign(a.Hash(m))}
	for i, signer := range a.Signers(m) {
		signatures[signer] = a.officials[i].Signature
	}
	candidates := [][]byte{a.board}
	for _, b := range boards {
		candidates = append(candidates, b.Encode())
	}
	for _, board := range candidates {
		officials, _ := m.amenders(a.Server.Office, board) // another office's board seats nobody
		numbered := numberSignatures(officials, signatures)
		if len(numbered) < len(signatures) {
			continue
		}
		if !a.Complete() {
			a.officials, a.board = numbered, board
		}
		return nil
	}
	return fmt.Errorf("the key is not that of an official of %s or its parent who can sign beside the other. "+
		"A successor needs its .appointment file, and two successors must be of one office", m.Offices[a.Server.Office].ID)
}

// numberSignatures gives each signature the first position of its key among some officials. It leaves out those that have none.
func numberSignatures(officials []sig.PublicKey, signatures map[sig.PublicKey]sig.Signature) (numbered []OfficialSignature) {
	for position, key := range officials {
		if signature, signed := signatures[key]; signed && slices.Index(officials, key) == position {
			numbered = append(numbered, OfficialSignature{position, signature})
		}
	}
	return numbered
}

// Complete reports whether enough officials have signed.
func (a *Amendment) Complete() bool { return len(a.officials) == OfficialsQuorum }

// Check verifies an amendment from outside, with the signatures that it has so far.
func (a *Amendment) Check(m *Manifest) error {
	switch _, taken := m.FindReplica(a.Key); {
	case m.Version < LodgingVersion:
		return fmt.Errorf("a manifest of version %d cannot be amended", m.Version)
	case a.IsCutoff() || !m.hasServer(a.Server):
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

// isSigned checks the server's signatures first, so that no stranger can have a long board checked.
func (a *Amendment) isSigned(m *Manifest) bool {
	digest := a.Hash(m)
	if !m.frozenServer(a.Server).Key.Verify(digest, a.byServer) || !a.Key.Verify(digest, a.byNewKey) {
		return false
	}
	officials, err := m.amenders(a.Server.Office, a.board)
	// One person may be an official of both offices, and has only the first of those positions.
	isSecondPosition := func(s OfficialSignature) bool { return slices.Index(officials, officials[s.Official]) != s.Official }
	return err == nil && signedBySeats(officials, digest, a.officials) && !slices.ContainsFunc(a.officials, isSecondPosition)
}

func (m *Manifest) hasServer(id ReplicaID) bool { return m.HasReplica(id) || m.IsDoor(id) }

func (m *Manifest) errTooOften(id ReplicaID) error {
	return fmt.Errorf("%s has been amended %d times, %w", m.ReplicaName(id), MaxServerAmendments, errLimit)
}

// CompareAmendments orders amendments from the earliest. All who know two agree which is later.
func CompareAmendments(a, b *Amendment) int {
	return cmp.Or(a.Dated.Compare(b.Dated), bytes.Compare(a.appendBody(nil), b.appendBody(nil)))
}

func (a *Amendment) saysTheSame(b *Amendment) bool {
	if a.Server == b.Server && a.IsCutoff() {
		return bytes.Equal(a.cutoff.Body(), b.cutoff.Body())
	}
	return a.Server == b.Server && a.Dated.Equal(b.Dated) && a.Replica == b.Replica
}

func (a *Amendment) appendBody(b []byte) []byte {
	b = wire.AppendU8(wire.AppendU16(b, a.Server.Office), a.Server.Replica)
	if a.IsCutoff() {
		return append(b, a.cutoff.Body()...)
	}
	return appendReplica(wire.AppendU64(b, uint64(a.Dated.Unix())), a.Replica)
}

func appendAmendment(b []byte, a *Amendment) []byte {
	if a.IsCutoff() {
		return AppendSignatures(a.appendBody(b), a.cutoff.signatures)
	}
	b = append(append(a.appendBody(b), a.byServer[:]...), a.byNewKey[:]...)
	return wire.AppendBytes(wire.AppendList(b, a.officials, appendOfficialSignature), a.board)
}

func (a *Amendment) size() int { return len(appendAmendment(nil, a)) }

func readAmendment(r *wire.Reader) *Amendment {
	server := ReplicaID{r.U16(), r.U8()}
	if server.Replica == cutoffServer {
		return readCutoff(r, server.Office)
	}
	a := &Amendment{Server: server, Dated: time.Unix(int64(r.U64()), 0).UTC(), Replica: readReplica(r)}
	r.Fill(a.byServer[:])
	r.Fill(a.byNewKey[:])
	a.officials = wire.ReadList(r, OfficialsQuorum, readOfficialSignature)
	a.board = slices.Clone(r.Bytes(MaxBoardBytes))
	return a
}

// EncodeAmendments returns the one form in which amendments are stored and sent.
func (m *Manifest) EncodeAmendments(amendments ...*Amendment) []byte {
	return wire.AppendList(append(header(amendmentsHeader, amendmentsVersion), m.Hash[:]...), amendments, appendAmendment)
}

// ParseAmendments reads what [Manifest.EncodeAmendments] wrote. It checks only the form, and that they name this vote.
func (m *Manifest) ParseAmendments(data []byte) ([]*Amendment, error) {
	if len(data) > MaxAmendmentsFileBytes {
		return nil, fmt.Errorf("the amendments are larger than %d bytes", MaxAmendmentsFileBytes)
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
