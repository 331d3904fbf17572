package lodging

import (
	"errors"
	"fmt"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/wire"
)

// version opens a lodgement, a reply and a transcript.
const version = 1

// MaxBatch is the most members that a batch has under any manifest. The last
// one of a pool takes all that is left, which is less than a batch and a floor.
const MaxBatch = 2*federation.MaxBatch - 1

// ErrInvalid means that well-formed data breaks a rule, or that a proof or signature is false.
var ErrInvalid = errors.New("invalid")

func invalid(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, args...))
}

// DepositSize is the length of the deposit of a ballot with so many choices.
func DepositSize(choices int) int { return elgamal.BallotSize(choices) + 2*parcelOverhead }

// readParcel also reads a face, since none is longer than a deposit.
func readParcel(r *wire.Reader) Parcel { return r.Bytes(DepositSize(elgamal.MaxChoices)) }

// AppendParcels appends the deposits, or the envelopes, of a batch.
func AppendParcels(b []byte, parcels []Parcel) []byte {
	return wire.AppendList(b, parcels, func(b []byte, p Parcel) []byte { return wire.AppendBytes(b, p) })
}

// ReadParcels reads what AppendParcels wrote, and goes on using those bytes.
func ReadParcels(r *wire.Reader) []Parcel { return wire.ReadList(r, MaxBatch, readParcel) }
