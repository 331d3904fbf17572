package lodging

import (
	"fmt"
	"slices"

	"referendum/wire"
)

// A Reply is a holder's mix of a batch's deposits.
type Reply struct {
	Mix       Mix
	Envelopes []Parcel // whose stubs are the mix's faces; they are never published
}

// MixDeposits takes the outer layer off a batch. The caller must have seen that most holders have
// recorded it: an office that got two overlapping batches mixed could link the voters in both.
func (l *Lane) MixDeposits(holders *Secret, b Batch, deposits []Parcel) (*Reply, error) {
	m, envelopes, err := l.deposit.mix(holders, l.BatchID(b), b.inputs(), deposits)
	if err != nil {
		return nil, err
	}
	return &Reply{m, envelopes}, nil
}

// CheckReply verifies that a reply has just the envelopes that the batch's members
// deposited. After an error, the office asks another holder.
func (l *Lane) CheckReply(b Batch, r *Reply) error {
	if err := l.checkDeposits(b, &r.Mix); err != nil {
		return err
	}
	if !slices.EqualFunc(r.Envelopes, r.Mix.Faces, func(p Parcel, face []byte) bool { return l.envelope.fits(p, Stub(face)) }) {
		return invalid("the envelopes are not those of the holder's mix")
	}
	return nil
}

func (l *Lane) checkDeposits(b Batch, m *Mix) error {
	if err := l.deposit.check(l.BatchID(b), b.inputs(), m); err != nil {
		return fmt.Errorf("the holder's mix is %w", err)
	}
	return nil
}

// Append appends the reply.
func (r *Reply) Append(b []byte) []byte {
	return AppendParcels(r.Mix.Append(append(b, version)), r.Envelopes)
}

// ReadReply reads what Append wrote, and goes on using those bytes.
func ReadReply(r *wire.Reader) *Reply {
	r.Version(version)
	return &Reply{ReadMix(r), ReadParcels(r)}
}
