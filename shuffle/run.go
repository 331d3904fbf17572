package shuffle

import (
	"fmt"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// A step is what a run is waiting for.
type step int

const (
	takingAnswers step = iota
	mixing
	over
)

// A Run is the office's side of one run. The caller decides when it has waited
// long enough. Add is cheap and keeps the bytes that it is given; hashes and
// signatures are checked together in Close.
type Run struct {
	table
	roll         *federation.Roll
	replacements map[sig.PublicKey]federation.Replacement
	roster       *Roster
	step         step
	shed         bool // the relay has named spoilt deposits
}

// NewRun signs a roster, and starts its run.
func NewRun(signer *federation.Signer, roll *federation.Roll, d *Draft) *Run {
	roster := newRoster(signer, d)
	r := &Run{table: newTable(signer.Manifest(), roster), roll: roll, replacements: d.Replacements, roster: roster}
	for position, credential := range d.Credentials {
		r.parts[position].credential, r.parts[position].promise = credential, d.Offers[position].Promise
	}
	return r
}

// Roster returns the run's roster.
func (r *Run) Roster() *Roster { return r.roster }

// Members returns the positions whose answer counts.
func (r *Run) Members() Positions { return r.members }

// Add takes the answer of a position, whose voter is entitled in some lanes.
func (r *Run) Add(position int, entitled federation.Lanes, body []byte) error {
	if r.step != takingAnswers || position < 0 || position >= r.Size || r.members.Has(position) {
		return ErrOutOfTurn
	}
	a, err := ParseAnswer(body)
	switch p := &r.parts[position]; {
	case err != nil:
		return err
	case a.Run != r.run || a.Position != position:
		return invalid("the answer is not for position %d of this run", position)
	case !r.admits(a.promised, a.Lanes) || a.Lanes&^entitled != 0:
		return invalid("position %d is not entitled to the lanes of its answer", position)
	case a.promise(r.manifest, p.credential) != p.promise:
		return invalid("position %d has not kept its promise", position)
	case len(a.Vector) != VectorSize(r.manifest, r.Lanes) || len(a.Deposit) != depositSize(r.manifest, r.office, a.Lanes):
		return invalid("the answer of position %d has the wrong size", position)
	}
	r.parts[position].take(a)
	r.members.add(position)
	return nil
}

// Close fixes the members, and returns the request for the run's relay. An answer
// with a false signature is as good as none. The error may be ErrVoid.
func (r *Run) Close() ([]byte, error) {
	if r.step != takingAnswers {
		return nil, ErrOutOfTurn
	}
	r.step = mixing
	for position := range r.members.All() {
		r.parts[position].hash(r.run)
	}
	return r.leaveOut(r.forged())
}

// Shed leaves out the members whose deposits the relay could not open, and returns
// a new request. It works once, and only if a crowd remains.
func (r *Run) Shed(spoilt Positions) ([]byte, error) {
	if r.step != mixing || r.shed || !spoilt.within(r.members) {
		return nil, ErrOutOfTurn
	}
	r.shed = true
	return r.leaveOut(spoilt)
}

func (r *Run) leaveOut(positions Positions) ([]byte, error) {
	r.members = r.members.without(positions)
	if err := r.checkCrowd(); err != nil {
		r.step = over
		return nil, err
	}
	return r.mixRequest(), nil
}

// mixRequest gives the relay the deposits, and only the sum of the vectors. With one
// vector and the pad secret in its deposit, the relay would have that member's tags.
//
// A false sum harms nobody: it earns the pad secrets, and no envelope.
func (r *Run) mixRequest() []byte {
	total := newVector(r.manifest, r.Lanes)
	indexes := make([]int, 0, r.Size)
	b := make([]byte, 0, r.Size*(depositSize(r.manifest, r.office, r.Lanes)+32*r.Lanes.Len()+768)+len(total.stream))
	b = r.appendParts(wire.AppendBytes(b, r.roster.Encode()), func(b []byte, p *part) []byte {
		index, _ := r.roll.Index(p.credential)
		indexes = append(indexes, index)
		total.addBytes(p.vector)
		if b = wire.AppendU32(appendBlocks(b, []sig.Digest{p.vectorHash, p.contents}), index); index >= r.roll.Electorate() {
			b = new(r.replacements[p.credential]).Append(b)
		}
		return append(b, p.deposit...)
	})
	return total.append(r.roll.Tree().AppendMultiproof(b, indexes))
}

// An Issue is what comes of a run that the relay has mixed.
type Issue struct {
	Transcript []byte
	Result                  // as [CheckTranscript] finds it
	Envelopes  [][]Envelope // of each issued lane, which [Result.Holds]
}

// Mixed takes the relay's answer to a run that decodes, and checks it as every replica will.
func (r *Run) Mixed(answer []byte) (*Issue, error) {
	if r.step != mixing {
		return nil, ErrOutOfTurn
	}
	r.step = over
	in := wire.NewReader(answer)
	opened := r.readOpened(in)
	if err := in.Err(); err != nil {
		return nil, fmt.Errorf("reading the sums of a mixed run: %w", err)
	}
	result, err := r.result(r.roll, opened)
	if err != nil {
		return nil, err
	}
	envelopes := result.ReadEnvelopes(r.manifest, in)
	if in.Done() != nil || !result.Holds(r.manifest, envelopes) {
		return nil, invalid("the envelopes are not the members'")
	}
	return &Issue{r.transcript(opened), result, envelopes}, nil
}

// Jammed takes the relay's answer to a run that does not decode, and returns the input of [Blame].
func (r *Run) Jammed(answer []byte) (evidence []byte, err error) {
	if r.step != mixing {
		return nil, ErrOutOfTurn
	}
	r.step = over
	in := wire.NewReader(answer)
	for position := range r.members.All() {
		r.parts[position].opening = readOpening(in, r.parts[position].lanes)
	}
	if err := in.Done(); err != nil {
		return nil, fmt.Errorf("reading the openings of a jammed run: %w", err)
	}
	return r.evidence(), nil
}
