package lodging

import (
	"referendum/elgamal"
	"referendum/federation"
	"referendum/internal/base/bulk"
	"referendum/internal/base/group"
	"referendum/sig"
)

// Keys are what an office's key set says of one lane.
type Keys struct {
	Set             sig.Digest   // the key set's hash
	Ballots         *elgamal.Key // as for the ballots of a run
	Office, Holders Key
}

// A Lane is one referendum at one municipal office, under one key set. Every key, proof and
// signature of this package holds in one lane only. It is safe for concurrent use.
type Lane struct {
	manifest           *federation.Manifest
	office, referendum int
	keys               Keys
	id                 sig.Digest
	ballots            *elgamal.Key
	envelope, deposit  layer
}

// NewLane returns the lane of a referendum that the office holds.
func NewLane(m *federation.Manifest, office, referendum int, keys Keys) (*Lane, error) {
	points, ok := group.DecodePoints(append(keys.Office[:], keys.Holders[:]...))
	if !ok || keys.Office == (Key{}) || keys.Holders == (Key{}) {
		return nil, invalid("a lodging key is no point, or the neutral one")
	}
	l := &Lane{manifest: m, office: office, referendum: referendum, keys: keys, ballots: keys.Ballots.Lodged()}
	ballotKey, size := l.ballots.ID(), elgamal.BallotSize(l.ballots.Choices())
	l.id = sig.Hash(elgamal.Scope(m.Hash, office, referendum), "lodging lane", keys.Set[:], ballotKey[:], keys.Office[:], keys.Holders[:])
	l.envelope = layer{
		scope: sig.Hash(l.id, "envelopes"), public: keys.Office, key: bulk.NewFixed(points[0]),
		size: size, faceSize: size, face: func(ballot []byte) []byte { return ballot },
	}
	l.deposit = layer{
		scope: sig.Hash(l.id, "deposits"), public: keys.Holders, key: bulk.NewFixed(points[1]),
		size: size + parcelOverhead, faceSize: len(Stub{}), face: func(envelope []byte) []byte { return new(Parcel(envelope).Stub())[:] },
	}
	return l, nil
}

// Under returns the lane for another copy of its manifest, which may know other amendments.
func (l *Lane) Under(m *federation.Manifest) *Lane {
	if l.manifest == m {
		return l
	}
	own := *l
	own.manifest = m
	return &own
}

// Manifest returns the vote's manifest.
func (l *Lane) Manifest() *federation.Manifest { return l.manifest }

// Office returns the municipal office.
func (l *Lane) Office() int { return l.office }

// Referendum returns the referendum's index in the manifest.
func (l *Lane) Referendum() int { return l.referendum }

// Keys returns what the lane was made of.
func (l *Lane) Keys() Keys { return l.keys }

// ID covers the manifest, the office, the referendum and all the keys.
func (l *Lane) ID() sig.Digest { return l.id }

// BallotKey returns the key under which a lodged ballot is true, and no ballot of a run is.
func (l *Lane) BallotKey() *elgamal.Key { return l.ballots }
