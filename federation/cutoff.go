package federation

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"referendum/internal/base/must"
	"referendum/merkle"
	"referendum/sig"
	"referendum/wire"
)

const (
	// PurposeCutoff labels the replicas' signatures of a [Cutoff].
	PurposeCutoff sig.Purpose = "cutoff"

	// cutoffServer stands where an amendment has its server.
	cutoffServer   = 255
	maxKept        = 512
	maxCutoffBytes = 512 + MaxBoardBytes + maxKept*len(merkle.Hash{})
)

// A Cutoff is an office's word on all that some replaced keys had signed in time. No signature shows when
// it was made, but the office's log does. A cutoff travels in the list of amendments, and so reaches everybody.
//
// With a board it is about officials, and no other amendment that one of the replaced has signed is in force.
// Without one it is about the office's replicas, and no other seal counts that only their replaced keys have signed.
type Cutoff struct {
	office     int
	board      []byte
	keys       sig.Digest    // without a board, stands for the replicas' keys in force
	kept       []merkle.Hash // of the amendments, or of the seals' texts
	signatures []ReplicaSignature

	seated *Board // the board, once it is checked
}

// OfficialsCutoff returns the cutoff of a board, by a manifest that has the amendments which its office
// had logged before it. It keeps them whoever signed, since others may have a copy with other signers.
// The office's last such cutoff may be nil.
func (m *Manifest) OfficialsCutoff(board *Board, last *Cutoff) *Cutoff {
	c := &Cutoff{office: board.Office, board: board.Encode(), seated: board}
	var superseded []merkle.Hash
	for _, a := range m.Amendments() {
		switch office := a.Server.Office; {
		case office != c.office && m.Offices[office].Parent != c.office:
		case a.IsCutoff() || last != nil && m.isVoidBy([]*Cutoff{last}, a):
		case m.Replica(a.Server) == a.Replica:
			c.kept = append(c.kept, merkle.Hash(a.Hash(m)))
		default:
			superseded = append(superseded, merkle.Hash(a.Hash(m)))
		}
	}
	c.kept = append(c.kept, superseded...)
	c.kept = c.kept[:min(len(c.kept), maxKept)]
	return c
}

// ReplacedOfficials returns the keys that have lost their seats at an office, as far as the manifest has learned its cutoffs.
func (m *Manifest) ReplacedOfficials(office int) (keys []sig.PublicKey) {
	for _, c := range m.amended.load().cutoffs[office] {
		if c.seated != nil {
			for _, s := range c.seated.Successions {
				keys = append(keys, s.Old)
			}
		}
	}
	return keys
}

// NeedsSealsCutoff reports whether an office's replaced keys are a majority, and its keys in force have yet to say what those have sealed.
// They must say it again if they have left out one of the given seals, which keys that are now void have made since.
func (m *Manifest) NeedsSealsCutoff(office int, seals ...merkle.Hash) bool {
	amended := 0
	for replica := range m.Offices[office].Replicas {
		if len(m.Keys(ReplicaID{office, replica})) > 1 {
			amended++
		}
	}
	kept, said := m.keptSeals(m.amended.load().cutoffs[office])
	isLeftOut := func(seal merkle.Hash) bool { return !slices.Contains(kept, seal) }
	return amended >= m.Offices[office].Majority() && (!said || slices.ContainsFunc(seals, isLeftOut))
}

// SealsCutoff returns the cutoff of an office that has made just the seals with these hashes.
func (m *Manifest) SealsCutoff(office int, seals []merkle.Hash) *Cutoff {
	return &Cutoff{office: office, keys: m.keysDigest(office), kept: seals}
}

func (m *Manifest) keysDigest(office int) sig.Digest {
	var keys []byte
	for replica := range m.Offices[office].Replicas {
		keys = appendKey(keys, m.Replica(ReplicaID{office, replica}).Key)
	}
	return sig.Hash(m.Hash, "keys in force", keys)
}

// Body returns what the replicas sign.
func (c *Cutoff) Body() []byte {
	return appendRoots(append(wire.AppendBytes(nil, c.board), c.keys[:]...), c.kept)
}

// Listed returns the cutoff as it stands among amendments.
func (c *Cutoff) Listed(signatures []ReplicaSignature) *Amendment {
	signed := *c
	signed.signatures = signatures
	return &Amendment{Server: ReplicaID{c.office, cutoffServer}, cutoff: &signed}
}

// IsCutoff reports whether this is a [Cutoff] of the office of Server, and so gives nobody a key.
func (a *Amendment) IsCutoff() bool { return a.cutoff != nil }

func readCutoff(r *wire.Reader, office int) *Amendment {
	c := Cutoff{office: office, board: slices.Clone(r.Bytes(MaxBoardBytes))}
	r.Fill(c.keys[:])
	if len(c.board) == 0 {
		c.kept = readRoots(r, MaxLanes)
	} else {
		c.kept = readRoots(r, maxKept)
	}
	return c.Listed(ReadSignatures(r))
}

func (c *Cutoff) statement() Statement { return Statement{c.office, c.Body(), c.signatures} }

func (c *Cutoff) check(m *Manifest) (err error) {
	if err = m.CheckMajority(PurposeCutoff, c.statement(), nil); err == nil && len(c.board) > 0 {
		c.seated, err = m.OpenBoardOf(c.office, c.board)
	}
	return err
}

// speaksForSeals takes only keys in force, since the thief of the others would list his own seal.
func (c *Cutoff) speaksForSeals(m *Manifest) bool {
	return len(c.board) == 0 && c.keys == m.keysDigest(c.office) && m.CheckFresh(PurposeCutoff, c.statement(), nil) == nil
}

// keptSeals returns all that the keys in force have kept in one office's cutoffs, and whether they have made any.
func (m *Manifest) keptSeals(cutoffs []*Cutoff) (kept []merkle.Hash, said bool) {
	for _, c := range cutoffs {
		if c.speaksForSeals(m) {
			kept, said = append(kept, c.kept...), true
		}
	}
	return kept, said
}

// CheckSeal is [Manifest.CheckMajority], and also refuses a seal that its office's cutoff disowns.
//
// No true seal is refused, since some replica has signed both. If it signed the seal first, the cutoff lists that.
// If not, it signed the seal with the key that is in force, or with one that is void now. Then it signs another cutoff.
func (m *Manifest) CheckSeal(purpose sig.Purpose, s Statement, memo *sig.Memo) error {
	if err := m.CheckMajority(purpose, s, memo); err != nil || m.amended.load().cutoffs[s.Office] == nil {
		return err
	}
	digest := m.StatementDigest(purpose, s.Office, s.Body)
	if slices.ContainsFunc(s.Signatures, func(by ReplicaSignature) bool {
		return memo.Verify(m.Replica(ReplicaID{s.Office, by.Replica}).Key, digest, by.Signature)
	}) {
		return nil
	}
	if kept, said := m.keptSeals(m.amended.load().cutoffs[s.Office]); said && !slices.Contains(kept, sha256.Sum256(s.Body)) {
		return fmt.Errorf("%s %w: only replaced keys have signed it, and %s has disowned it", purpose, ErrNotSigned, m.Offices[s.Office].ID)
	}
	return nil
}

// unseats reports whether an official of the cutoff's office has signed a checked amendment, and has no seat in its board.
func (c *Cutoff) unseats(m *Manifest, a *Amendment) bool {
	own, first := &m.Offices[a.Server.Office], 0
	switch {
	case c.seated == nil:
		return false
	case c.office == own.Parent:
		first = len(own.Officials)
	case c.office != a.Server.Office:
		return false
	}
	var seats []OfficialSignature
	for _, s := range a.officials {
		if s.Official -= first; s.Official >= 0 && s.Official < len(c.seated.Keys) {
			seats = append(seats, s)
		}
	}
	signedBy := m.FirstBoard(c.office)
	if len(a.board) > 0 {
		if b := must.Get(m.OpenBoard(a.board)); b.Office == c.office {
			signedBy = b
		}
	}
	return seats != nil && errors.Is(c.seated.CheckSeated(signedBy, seats), ErrReplaced)
}

// isVoidBy takes the cutoffs of one office. Any one can keep an amendment, so one that replaced keys have forged brings none of them back.
func (m *Manifest) isVoidBy(cutoffs []*Cutoff, a *Amendment) bool {
	keeps := func(c *Cutoff) bool { return c.seated != nil && slices.Contains(c.kept, merkle.Hash(a.Hash(m))) }
	return !slices.ContainsFunc(cutoffs, keeps) && slices.ContainsFunc(cutoffs, func(c *Cutoff) bool { return c.unseats(m, a) })
}

func (s *amendmentSet) voids(m *Manifest, a *Amendment) bool {
	office := a.Server.Office
	return m.isVoidBy(s.cutoffs[office], a) || m.isVoidBy(s.cutoffs[m.Offices[office].Parent], a)
}

// CheckTimely refuses a checked amendment that a cutoff keeps out of force, whether or not the manifest has learned it.
func (m *Manifest) CheckTimely(a *Amendment) error {
	if set := m.amended.load(); set.voids(m, a) && !slices.ContainsFunc(set.byServer[a.Server], a.saysTheSame) {
		return fmt.Errorf("the amendment of %s is void: %w", m.ReplicaName(a.Server), ErrReplaced)
	}
	return nil
}

// IsVoid reports whether a cutoff keeps a learned amendment out of force.
func (m *Manifest) IsVoid(a *Amendment) bool {
	return slices.ContainsFunc(m.amended.load().void[a.Server], func(void *Amendment) bool {
		return a.saysTheSame(void) && slices.Equal(a.officials, void.officials) // a copy with other signers may be good
	})
}

// cutoffsAmong is [Manifest.newsAmong] for cutoffs. One that fails stops no other, since its key may only be beyond a limit.
func (m *Manifest) cutoffsAmong(amendments []*Amendment, by intake) (news []*Amendment, fault error) {
	added := map[int][]*Cutoff{}
	for _, a := range amendments {
		office := a.Server.Office
		if !a.IsCutoff() || m.ignoresCutoffsOf(office) || m.Knows(a) || slices.ContainsFunc(news, a.saysTheSame) {
			continue
		}
		switch err := a.cutoff.check(m); {
		case err != nil && m.lacksSignersOf(office): // a key that this part cannot learn may have signed it
		case err != nil:
			fault = cmp.Or(fault, err)
		case !by.limits(office) || m.hasRoomFor(a.cutoff, slices.Concat(m.amended.load().cutoffs[office], added[office])):
			news, added[office] = append(news, a), append(added[office], a.cutoff)
		}
	}
	return news, fault
}

// ignoresCutoffsOf reports whether this is a part that learns no amendment of an office, or of its children.
func (m *Manifest) ignoresCutoffsOf(office int) bool {
	return m.lacksSignersOf(office) && !slices.ContainsFunc(m.Offices[office].Children, func(child int) bool { return !m.lacksSignersOf(child) })
}

// hasRoomFor gives cutoffs their own limits, so that a thief of most replicas' keys cannot crowd out the amendments against him.
func (m *Manifest) hasRoomFor(c *Cutoff, others []*Cutoff) bool {
	if c.seated == nil {
		keepsAsMany := func(other *Cutoff) bool { return len(other.kept) >= len(c.kept) && other.speaksForSeals(m) }
		return c.speaksForSeals(m) && !slices.ContainsFunc(others, keepsAsMany)
	}
	size := 0
	for _, other := range others {
		size += len(other.Body())
	}
	return size < maxOfficeAmendmentBytes
}
