package federation

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"referendum/sig"
	"referendum/wire"
)

// A manifest learns amendments in place, so that all who share it go by them at once. It only ever
// learns more. Each server then has one key and address in force, and one voice however many keys it has had.
//
// A link or a dial goes by the key in force. A signature may have been stored, so it counts if any of the
// server's keys made it, and no amendment makes a receipt or a seal false. Whoever expects a signature to be
// fresh checks it against [Manifest.InForce].

// amended is the one part of a manifest that changes. Readers take no lock.
type amended struct {
	learning  sync.Mutex
	bytesFrom map[int]int // by the office that has shown them
	now       atomic.Pointer[amendmentSet]
}

// An amendmentSet never changes.
type amendmentSet struct {
	learned  []*Amendment               // in the order in which they came
	byServer map[ReplicaID][]*Amendment // the latest first, without the void
	void     map[ReplicaID][]*Amendment // never in force, but an office may have logged a signature before it knew that
	cutoffs  map[int][]*Cutoff          // by office
	bytesOf  map[int]int                // by office
	digest   sig.Digest                 // which does not depend on that order; zero if there are none
	outdated chan struct{}              // closed once there is a larger set
}

func newAmended() *amended {
	a := &amended{bytesFrom: map[int]int{}}
	a.now.Store(&amendmentSet{outdated: make(chan struct{})})
	return a
}

// noAmendments are those of a manifest that was not parsed.
var noAmendments amendmentSet

func (a *amended) load() *amendmentSet {
	if a == nil {
		return &noAmendments
	}
	return a.now.Load()
}

// Amend learns the amendments in what [Manifest.EncodeAmendments] wrote, which may come from anyone. It stops at one
// that is false or incomplete. A [Part] passes over those of the offices that it lacks. No amendment conflicts with
// another, so all who have had the same ones agree, in whatever order they came.
func (m *Manifest) Amend(data []byte) error { return m.amend(data, intake{}) }

// AmendWithinLimit is [Manifest.Amend] for what a server hears from outside its office. It passes over void
// amendments, and over an office's beyond the limits, so that no office can flood the others with its own.
func (m *Manifest) AmendWithinLimit(data []byte) error { return m.amend(data, intake{outside: true}) }

// AmendFrom is [Manifest.Amend] for what an office shows a reader. Only that office's own amendments are held to the limits, and only
// it can suffer by that. Of the others' it takes as many as one list can have, since its records may have a signature by any of them.
func (m *Manifest) AmendFrom(source int, data []byte) error {
	err := m.amend(data, intake{source: &source})
	if errors.Is(err, errLimit) {
		return nil
	}
	return err
}

// An intake says where a list has come from.
type intake struct {
	outside bool // from anybody
	source  *int // from this office, to a reader
}

func (by intake) limits(office int) bool {
	return by.outside || by.source != nil && *by.source == office
}

// amend takes the cutoffs last, since the new keys may have signed them.
func (m *Manifest) amend(data []byte, by intake) error {
	amendments, err := m.ParseAmendments(data)
	if err != nil {
		return err
	}
	m.amended.learning.Lock()
	defer m.amended.learning.Unlock()
	if by.source != nil && m.amended.bytesFrom[*by.source] >= MaxAmendmentsBytes {
		return errLimit
	}
	news, err := m.newsAmong(amendments, by)
	m.learn(news, by)
	news, fault := m.cutoffsAmong(amendments, by)
	m.learn(news, by)
	return cmp.Or(err, fault)
}

func (m *Manifest) learn(news []*Amendment, by intake) {
	if len(news) == 0 {
		return
	}
	if by.source != nil {
		for _, a := range news {
			m.amended.bytesFrom[*by.source] += a.size()
		}
	}
	old := m.amended.load()
	m.amended.now.Store(m.newAmendmentSet(slices.Concat(old.learned, news)))
	close(old.outdated)
}

// newsAmong returns those of some amendments that are new and sound, even with an error.
func (m *Manifest) newsAmong(amendments []*Amendment, by intake) (news []*Amendment, passedOver error) {
	known, added := m.amended.load().byServer, map[ReplicaID][]*Amendment{}
	bytesOf := map[int]int{}
	maps.Copy(bytesOf, m.amended.load().bytesOf)
	for _, a := range amendments {
		office := a.Server.Office
		if a.IsCutoff() || m.lacksSignersOf(office) || m.Knows(a) || slices.ContainsFunc(added[a.Server], a.saysTheSame) {
			continue
		}
		if by.limits(office) && len(known[a.Server])+len(added[a.Server]) >= MaxServerAmendments {
			passedOver = m.errTooOften(a.Server)
			continue
		}
		if by.limits(office) && bytesOf[office] >= maxOfficeAmendmentBytes {
			passedOver = fmt.Errorf("the amendments of %s fill %d bytes, %w", m.Offices[office].ID, maxOfficeAmendmentBytes, errLimit)
			continue
		}
		if err := a.Check(m); err != nil {
			return news, err
		}
		if !a.Complete() {
			return news, fmt.Errorf("the amendment of %s is %w: it takes %d officials", m.ReplicaName(a.Server), ErrNotSigned, OfficialsQuorum)
		}
		if err := m.CheckTimely(a); err != nil && by.outside {
			passedOver = err
			continue
		}
		news, added[a.Server] = append(news, a), append(added[a.Server], a)
		bytesOf[office] += a.size()
	}
	return news, passedOver
}

// Knows reports whether the manifest has learned an amendment, whichever officials signed it, or has this copy as void.
func (m *Manifest) Knows(a *Amendment) bool {
	return slices.ContainsFunc(m.amended.load().byServer[a.Server], a.saysTheSame) || m.IsVoid(a)
}

// lacksSignersOf reports whether this is a part of a manifest, without an office or without one of its signers above.
func (m *Manifest) lacksSignersOf(office int) bool {
	isLeftOut := func(other int) bool { return m.Offices[other].ID == "" }
	return m.HasOffice(office) && (isLeftOut(office) || slices.ContainsFunc(m.signersAbove(office), isLeftOut))
}

func (m *Manifest) newAmendmentSet(learned []*Amendment) *amendmentSet {
	set := &amendmentSet{learned: learned, byServer: map[ReplicaID][]*Amendment{}, bytesOf: map[int]int{}, outdated: make(chan struct{})}
	set.void, set.cutoffs = map[ReplicaID][]*Amendment{}, map[int][]*Cutoff{}
	for _, a := range learned {
		if a.IsCutoff() {
			set.cutoffs[a.Server.Office] = append(set.cutoffs[a.Server.Office], a.cutoff)
		}
	}
	latestFirst := slices.Clone(learned)
	slices.SortFunc(latestFirst, func(a, b *Amendment) int { return CompareAmendments(b, a) })
	var bodies []byte
	for _, a := range latestFirst {
		among := set.byServer
		if !a.IsCutoff() {
			if set.bytesOf[a.Server.Office] += a.size(); set.voids(m, a) {
				among = set.void
			}
		}
		among[a.Server], bodies = append(among[a.Server], a), a.appendBody(bodies)
	}
	set.digest = sig.Hash(m.Hash, "amendments", bodies)
	return set
}

// Amendments returns all that the manifest has learned, in that order, so each result begins with the last. Nobody may change them.
func (m *Manifest) Amendments() []*Amendment { return m.amended.load().learned }

// AmendmentsFor returns the amendments that the voters of an office need.
func (m *Manifest) AmendmentsFor(office int) []*Amendment {
	all := m.Amendments()
	if len(all) == 0 {
		return nil
	}
	trusted := m.trustedBy(office)
	for _, other := range trusted { // its parent's cutoffs can make its amendments void
		trusted = append(trusted, m.Offices[other].Parent)
	}
	return slices.DeleteFunc(slices.Clone(all), func(a *Amendment) bool {
		return !slices.Contains(trusted, a.Server.Office) || m.IsDoor(a.Server) && a.Server.Office != office
	})
}

// AmendmentsDigest is the same for all who know the same amendments, and zero if there are none.
func (m *Manifest) AmendmentsDigest() sig.Digest { return m.amended.load().digest }

// NextAmendment returns a channel that is closed once the manifest has learned another amendment.
func (m *Manifest) NextAmendment() <-chan struct{} { return m.amended.load().outdated }

// Unamended returns a copy that knows no amendments, and learns its own.
func (m *Manifest) Unamended() *Manifest {
	frozen := *m
	frozen.amended, frozen.onlyInForce = newAmended(), false
	return &frozen
}

// InForce returns the manifest for checking a signature that was just made. No key that has been replaced counts there.
func (m *Manifest) InForce() *Manifest {
	if len(m.Amendments()) == 0 {
		return m
	}
	view := *m
	view.onlyInForce = true
	return &view
}

// CheckFresh refuses a statement that has passed [Manifest.CheckSigned], if a key that has been replaced signed it.
func (m *Manifest) CheckFresh(purpose sig.Purpose, s Statement, memo *sig.Memo) error {
	if len(m.Amendments()) > 0 && m.InForce().CheckSigned(purpose, s, memo) != nil {
		return fmt.Errorf("%s %w: a key that signed it has been replaced", purpose, ErrNotSigned)
	}
	return nil
}

// MemoScope stands for all that a check of signatures depends on. An outcome that is remembered under it
// is not taken for that of another manifest, or of the same one after an amendment.
func (m *Manifest) MemoScope() sig.Digest {
	set := m.amended.load()
	if len(set.learned) == 0 {
		return m.Hash
	}
	return sig.Hash(set.digest, "memo scope", wire.AppendBool(nil, m.onlyInForce))
}

// Replica returns the key and the address in force of a replica, or an added door, that is known to exist.
func (m *Manifest) Replica(id ReplicaID) Replica {
	if amendments := m.amended.load().byServer[id]; len(amendments) > 0 {
		return amendments[0].Replica
	}
	return m.frozenServer(id)
}

// Keys returns the keys whose signatures count for a server that is known to exist, from the one in force back.
func (m *Manifest) Keys(id ReplicaID) []sig.PublicKey {
	if m.onlyInForce {
		return []sig.PublicKey{m.Replica(id).Key}
	}
	var keys []sig.PublicKey
	set := m.amended.load()
	for _, a := range slices.Concat(set.byServer[id], set.void[id]) {
		keys = append(keys, a.Key)
	}
	return append(keys, m.frozenServer(id).Key)
}

// SignedBy reports whether one of [Manifest.Keys] made a signature. The memo may be nil.
func (m *Manifest) SignedBy(id ReplicaID, digest sig.Digest, s sig.Signature, memo *sig.Memo) bool {
	if len(m.Amendments()) == 0 {
		return memo.Verify(m.frozenServer(id).Key, digest, s)
	}
	return slices.ContainsFunc(m.Keys(id), func(key sig.PublicKey) bool { return memo.Verify(key, digest, s) })
}

// ServerWithKey finds the server whose key in force this is.
func (m *Manifest) ServerWithKey(key sig.PublicKey) (ReplicaID, bool) {
	id, found := m.FindReplica(key)
	for _, a := range m.Amendments() {
		if !a.IsCutoff() && a.Key == key {
			id, found = a.Server, true
		}
	}
	return id, found && m.Replica(id).Key == key
}
