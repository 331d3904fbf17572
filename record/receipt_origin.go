package record

import (
	"errors"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// This file ties a ballot to its voter, in a way that only the voter can check.
//
// A receipt alone proves that some ballot is saved. If seeds were simply random, a cheating device could give
// fifteen voters the same ballot, and all fifteen would find it in the total, where it counts once. So each seed
// is a hash that covers the voter's secret key. Two voters who both pass the check have two different ballots.

const (
	// Tries is how many seeds one check code gives for each referendum and way of voting.
	Tries = 8

	purposeSeed sig.Purpose = "ballot seed"
)

// ErrNotOwn means that a receipt is not of a ballot that was made for the voter who checks it.
var ErrNotOwn = errors.New("the ballot was not made for this code")

// A CheckCode is drawn by the device for one visit. Its 120 bits are all that hides a ballot
// from whoever printed the voter's letter, so it is as secret as the choice.
type CheckCode [15]byte

// A SeedOrigin says how a ballot's seed follows from its voter's key.
type SeedOrigin struct {
	Code CheckCode
	Try  int // below Tries
}

// Seed returns the seed of a ballot for a run, or of one that is lodged. No seed may serve two
// ballots that leave the device, since two ballots of one seed show both their choices.
func (o SeedOrigin) Seed(m *federation.Manifest, voter *sig.PrivateKey, referendum int, lodged bool) elgamal.Secret {
	key := voter.Seed()
	return sig.Hash(m.Hash, purposeSeed, key[:], o.Code[:], wire.AppendU8(wire.AppendBool(wire.AppendU32(nil, referendum), lodged), o.Try))
}

// AppendOrigin appends an origin, or that there is none.
func AppendOrigin(b []byte, o *SeedOrigin) []byte {
	if b = wire.AppendBool(b, o != nil); o == nil {
		return b
	}
	return o.append(b)
}

// ReadOrigin reads what AppendOrigin wrote.
func ReadOrigin(r *wire.Reader) *SeedOrigin {
	if !r.Bool() {
		return nil
	}
	return readOrigin(r)
}

func (o *SeedOrigin) append(b []byte) []byte { return wire.AppendU8(append(b, o.Code[:]...), o.Try) }

func readOrigin(r *wire.Reader) *SeedOrigin {
	o := new(SeedOrigin)
	r.Fill(o.Code[:])
	if o.Try = r.U8(); o.Try >= Tries {
		r.Fail("a check code has no try %d", o.Try)
	}
	return o
}

// IsOwn reports whether a checked receipt proves that its ballot was made for one voter and nobody else.
//
// It returns ErrNotOwn if no honest device would have given the receipt to that voter. It reports false
// with no error if the receipt cannot say: it has no secret, or a release before 0.11.0 may have made it.
func (r *Receipt) IsOwn(m *federation.Manifest, office int, voter *sig.PrivateKey) (bool, error) {
	switch secret := r.secret(); {
	case r.Statement.Office != office, r.Lodged != nil && r.Lodged.Credential != voter.Public():
		return false, ErrNotOwn
	case secret == nil, secret.Origin == nil && m.Version < federation.LineageVersion:
		return false, nil
	case secret.Origin == nil, secret.Origin.Seed(m, voter, r.Cast.Referendum, r.Lodged != nil) != secret.Seed:
		return false, ErrNotOwn
	}
	_, err := r.Choice(m) // which shows that the seed is the ballot's
	return err == nil, err
}
