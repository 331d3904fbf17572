package lodging

import (
	"bytes"
	"fmt"
	"slices"

	"referendum/elgamal"
	"referendum/wire"
)

// A Transcript is the public record of a batch. It ties each ballot to one member's
// signature, and does not say to whose. It must not be changed.
type Transcript struct {
	Batch     Batch
	Deposits  Mix      // by a holder
	Repeats   []Repeat // by ascending index
	Envelopes Mix      // by the office, of the holder's faces that are no repeats, each once
}

// MixEnvelopes takes the inner layer off a batch. It checks the reply first: a holder
// that could swap all envelopes but one would learn the ballot in that one.
func (l *Lane) MixEnvelopes(office *Secret, b Batch, r *Reply, repeats []Repeat) (*Transcript, error) {
	if err := l.CheckReply(b, r); err != nil {
		return nil, err
	}
	t := &Transcript{Batch: b, Deposits: r.Mix, Repeats: repeats}
	var envelopes []Parcel
	for _, i := range t.fresh() {
		envelopes = append(envelopes, r.Envelopes[i])
	}
	var err error
	if t.Envelopes, _, err = l.envelope.mix(office, l.BatchID(b), t.inputs(), envelopes); err != nil {
		return nil, err
	}
	return t, nil
}

// fresh returns the indexes of the holder's faces that the office opens.
func (t *Transcript) fresh() (indexes []int) {
	for i, face := range t.Deposits.Faces {
		copied := i > 0 && bytes.Equal(face, t.Deposits.Faces[i-1])
		repeated := slices.ContainsFunc(t.Repeats, func(r Repeat) bool { return r.Index == i })
		if !copied && !repeated {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

func (t *Transcript) inputs() (inputs []input) {
	for _, stub := range t.Opens() {
		inputs = append(inputs, input{stub: stub})
	}
	return inputs
}

// CheckMixes verifies both mixes of a transcript. It is left to check the batch itself, with
// [Lane.CheckBatch] or against the pool, and that the repeats are those which [Opened] gives.
func (l *Lane) CheckMixes(t *Transcript) error {
	if err := l.checkDeposits(t.Batch, &t.Deposits); err != nil {
		return err
	}
	for i, r := range t.Repeats {
		ascends := i == 0 || t.Repeats[i-1].Index < r.Index
		if !ascends || r.Index >= len(t.Deposits.Faces) || r.First >= t.Batch.First {
			return invalid("a repeat is out of order, or names no envelope or no earlier batch")
		}
	}
	if err := l.envelope.check(l.BatchID(t.Batch), t.inputs(), &t.Envelopes); err != nil {
		return fmt.Errorf("the office's mix is %w", err)
	}
	return nil
}

// Ballots returns what the envelopes held, sorted. Nobody has checked their proofs yet.
func (t *Transcript) Ballots() []elgamal.Ballot {
	ballots := make([]elgamal.Ballot, len(t.Envelopes.Faces))
	for i, face := range t.Envelopes.Faces {
		ballots[i] = face
	}
	return ballots
}

// Append appends the transcript.
func (t *Transcript) Append(b []byte) []byte {
	b = t.Deposits.Append(t.Batch.Append(append(b, version)))
	return t.Envelopes.Append(wire.AppendList(b, t.Repeats, appendRepeat))
}

// ReadTranscript reads what Append wrote, and goes on using those bytes.
func ReadTranscript(r *wire.Reader) *Transcript {
	r.Version(version)
	return &Transcript{ReadBatch(r), ReadMix(r), wire.ReadList(r, MaxBatch, readRepeat), ReadMix(r)}
}

// Encode returns the transcript as it is published.
func (t *Transcript) Encode() []byte { return t.Append(nil) }

// ParseTranscript decodes what Encode made. It checks nothing but the form.
func ParseTranscript(encoded []byte) (*Transcript, error) {
	r := wire.NewReader(encoded)
	t := ReadTranscript(r)
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("reading the transcript of a mixed batch: %w", err)
	}
	return t, nil
}
