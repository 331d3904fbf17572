package lodging

import (
	"referendum/internal/base/bulk"
	"referendum/internal/base/group"
	"referendum/wire"
)

// Spoilt shows anyone that the parcel at an index was badly made.
type Spoilt struct {
	Index  int
	Parcel Parcel
	// Shared is k·E, for the mixer's secret k, with a Chaum-Pedersen proof of that:
	//
	//	S ‖ n·G ‖ n·E ‖ n + c·k
	//
	// It is empty if the maker's proof is false, because E may then be taken from an honest
	// parcel. Otherwise the maker knows e, and learns nothing from k·E.
	Shared []byte
}

const (
	sharedPoints = 3 * group.Size
	sharedSize   = sharedPoints + group.Size
)

// agreeAll returns k·E for parcels whose makers' proofs are true, so that each E is a point.
func agreeAll(k *group.Number, parcels []Parcel) []bulk.Encoded {
	var ephemerals []bulk.Encoded
	for _, p := range parcels {
		ephemerals = append(ephemerals, bulk.Encoded(p.ephemeral()))
	}
	list, _ := bulk.Decode(ephemerals)
	return list.TimesSecret(group.ScalarOf(k))
}

func agree(k *group.Number, p Parcel) []byte { return agreeAll(k, []Parcel{p})[0][:] }

// disclose returns [Spoilt.Shared].
func (l *layer) disclose(secret *Secret, p Parcel) []byte {
	nonce := group.HashNumber(l.scope, "spoilt nonce", secret.number.Bytes(), p.ephemeral())
	points := append(group.AppendPoints(agree(&secret.number, p), group.TimesBase(&nonce)), agree(&nonce, p)...)
	return appendResponse(points, &nonce, l.sharedChallenge(p, points), &secret.number)
}

func (l *layer) sharedChallenge(p Parcel, points []byte) *group.Number {
	return new(group.HashNumber(l.scope, "spoilt parcel", p.ephemeral(), points))
}

// blames reports whether s proves that an input is spoilt. An honest parcel has one
// decryption, which gives its C, so nobody can blame it.
func (l *layer) blames(s Spoilt, in input) bool {
	if !l.fits(s.Parcel, in.stub) {
		return false
	}
	if !l.made([]input{in}, []Parcel{s.Parcel}) {
		return len(s.Shared) == 0
	}
	if !l.agreed(s.Parcel, s.Shared) {
		return false
	}
	_, sound := l.unlock(in.owner, s.Parcel, s.Shared[:group.Size])
	return !sound
}

// agreed checks what disclose made.
func (l *layer) agreed(p Parcel, shared []byte) bool {
	var z [1]group.Number
	if len(shared) != sharedSize || !group.DecodeNumbers(z[:], shared[sharedPoints:]) {
		return false
	}
	q, minusC := newEquations(), negative(l.sharedChallenge(p, shared[:sharedPoints]))
	atK, atE, atS := q.include(l.public[:]), q.include(p.ephemeral()), q.include(shared[:sharedPoints])
	q.begin(atS+1).plus(&z[0], atG).plus(minusC, atK)
	q.begin(atS+2).plus(&z[0], atE).plus(minusC, atS)
	return q.hold()
}

func appendSpoilt(b []byte, s Spoilt) []byte {
	return wire.AppendBytes(wire.AppendBytes(wire.AppendU16(b, s.Index), s.Parcel), s.Shared)
}

func readSpoilt(r *wire.Reader) Spoilt { return Spoilt{r.U16(), readParcel(r), r.Bytes(sharedSize)} }
