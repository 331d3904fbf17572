package simulation

import (
	"bytes"
	"errors"
	"slices"

	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/holder"
	"referendum/internal/node/host"
	"referendum/internal/timing"
	"referendum/record"
)

// What a simulation can find wrong with keys.
var (
	ErrKeysChanged = errors.New("an office served a second key set")
	ErrSecondSum   = errors.New("holders gave shares of a second sum")
	ErrEarlyShare  = errors.New("a holder gave a share before the close")
)

// keyPromises is what has been published of keys, and given away of their secrets.
type keyPromises struct {
	sets    map[int]*record.KeySet
	served  map[*world.Machine]*byte // the encoding last checked
	shares  map[place][]byte
	audited map[place][]byte // the closings' hashes
}

func newKeyPromises() keyPromises {
	return keyPromises{sets: map[int]*record.KeySet{}, served: map[*world.Machine]*byte{}, shares: map[place][]byte{}, audited: map[place][]byte{}}
}

// Keys returns the key set that an office has published, or nil.
func (s *Simulation) Keys(office int) *record.KeySet { return s.keys.sets[office] }

// CheckKeys is the part of AfterTurn that notes key sets, and makes sure that none changes.
func (s *Simulation) CheckKeys(m *world.Machine) {
	encoded, err := NodeOn(m).Keys()
	if err != nil || s.keys.served[m] == &encoded[0] {
		return
	}
	s.keys.served[m] = &encoded[0]
	set, err := record.OpenKeySet(s.Manifest, m.ID.Office, encoded, s.Memo)
	if first := s.Keys(m.ID.Office); err != nil || first != nil && first.Hash() != set.Hash() {
		s.violate(ErrKeysChanged, "%s: %v", s.Manifest.ReplicaName(m.ID), err)
	} else if first == nil {
		s.keys.sets[m.ID.Office] = set
	}
}

// checkShare relies on every holder making the same bytes of the same closing. A holder audits a log only when nothing else
// stands in the way of its share. So that counts as a share too, and the rules are tested even by a liar who has no log to show.
func (s *Simulation) checkShare(e world.Event) {
	if e.Kind != world.Sent || e.Message != host.KindFromHolder {
		return
	}
	answer, err := holder.ParseMessage(e.Body)
	if err != nil || answer.Topic != holder.Share && answer.Topic != holder.LogPiece {
		return
	}
	at, given, named := place{e.Peer.Office, answer.Referendum}, s.keys.shares, answer.Body
	if answer.Topic == holder.LogPiece {
		given, named = s.keys.audited, answer.Body[:len(holder.Want{}.Closing)]
	}
	if first := given[at]; first != nil && !bytes.Equal(first, named) {
		s.violate(ErrSecondSum, "%+v, from %s", at, s.Manifest.ReplicaName(e.Machine))
	}
	if given[at] = named; s.Wall().Before(s.Manifest.Referenda[at.referendum].LastPoll()) {
		s.violate(ErrEarlyShare, "%+v", at)
	}
}

// awaitsKeys keeps a voter away until the office has keys, which a voter fetches with
// the questions. It reports false once they are there.
func (v *Voter) awaitsKeys() bool {
	s, referenda := v.sim, v.sim.Manifest.Offices[v.Office].Referenda
	if s.Keys(v.Office) != nil || !s.Manifest.TakesVoters() {
		return false
	}
	v.Done = !slices.ContainsFunc(referenda, func(referendum int) bool { return s.Seal(v.Office, referendum) == nil })
	if !v.Done {
		s.After(timing.Soon, v.arrive)
	}
	return true
}
