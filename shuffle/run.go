package shuffle

import (
	"errors"
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// A step is what a run is waiting for.
type step int

const (
	takingAnswers step = iota
	unpadding          // the reply to its request
	mixed              // the envelopes
	jammed             // the openings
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
	shed         bool   // the relay has named spoilt deposits
	sums         []byte // of the issued lanes, once they have decoded
	solved       Result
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
	r.step = unpadding
	for position := range r.members.All() {
		r.parts[position].hash(r.run)
	}
	return r.leaveOut(r.forged())
}

// Shed leaves out the members whose deposits the relay could not open, and returns
// a new request. It works once, and only if a crowd remains.
func (r *Run) Shed(spoilt Positions) ([]byte, error) {
	if r.step != unpadding || r.shed || !spoilt.within(r.members) {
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

// mixRequest gives the relay the deposits, and no vector nor any sum of them. The relay
// knows whose envelope is whose. With the tags of a run that then failed, it could have
// a voter cast one of those envelopes in a later run, and would know whose that ballot is.
func (r *Run) mixRequest() []byte {
	indexes := make([]int, 0, r.Size)
	b := make([]byte, 0, r.Size*(depositSize(r.manifest, r.office, r.Lanes)+32*r.Lanes.Len()+768))
	b = r.appendParts(wire.AppendBytes(b, r.roster.Encode()), func(b []byte, p *part) []byte {
		index, _ := r.roll.Index(p.credential)
		indexes = append(indexes, index)
		if b = wire.AppendU32(appendBlocks(b, []sig.Digest{p.vectorHash, p.contents}), index); r.manifest.Offices[r.office].IsSpare(index) {
			b = new(r.replacements[p.credential]).Append(b)
		}
		return append(b, p.deposit...)
	})
	return r.roll.Tree().AppendMultiproof(b, indexes)
}

// Unpad takes the relay's [Reply.Pads], and checks the run's sums. It returns their hash,
// for [RunSecret.Envelopes]. If the error is ErrJammed, the run needs [RunSecret.Openings].
func (r *Run) Unpad(pads []byte) (sig.Digest, error) {
	if r.step != unpadding {
		return sig.Digest{}, ErrOutOfTurn
	}
	r.step = over
	total, issued, in := newVector(r.manifest, r.Lanes), r.issued(), wire.NewReader(pads)
	if len(pads) != issued.Len()*(total.length+checksumWidth)*wholeSize {
		return sig.Digest{}, invalid("the pads have the wrong size")
	}
	for position := range r.members.All() {
		total.addBytes(r.parts[position].vector)
	}
	var sums []byte
	for lane := range issued.All() {
		sum := total.slip(rank(r.Lanes, lane))
		wholes(sum).addBytes(in.Take(total.length * wholeSize))
		if !slices.Equal(sum.checksum(), readWholes(in.Take(checksumWidth*wholeSize))) {
			r.step = jammed
			return sig.Digest{}, fmt.Errorf("%w: lane %d has the checksums of other envelopes", ErrJammed, lane)
		}
		sums = wholes(sum).append(sums)
	}
	result, err := r.result(r.roll, sums)
	switch {
	case errors.Is(err, ErrJammed):
		r.step = jammed
	case err == nil:
		r.step, r.sums, r.solved = mixed, sums, result
		return r.hashSums(sums), nil
	}
	return sig.Digest{}, err
}

// An Issue is what comes of a run that the relay has mixed.
type Issue struct {
	Transcript []byte
	Result                  // as [CheckTranscript] finds it
	Envelopes  [][]Envelope // of each issued lane, which [Result.Holds]
}

// Mixed takes the relay's answer to a run that decodes, and checks it as every replica will.
func (r *Run) Mixed(answer []byte) (*Issue, error) {
	if r.step != mixed {
		return nil, ErrOutOfTurn
	}
	r.step = over
	in, opened := wire.NewReader(answer), opened{sums: r.sums}
	in.Fill(opened.signature[:])
	envelopes := r.solved.ReadEnvelopes(r.manifest, in)
	if in.Done() != nil || !r.solved.Holds(r.manifest, envelopes) {
		return nil, invalid("the envelopes are not the members'")
	}
	if err := r.checkSigned(opened); err != nil {
		return nil, err
	}
	return &Issue{r.transcript(opened), r.solved, envelopes}, nil
}

// Jammed takes the relay's answer to a run that does not decode, and finds the cheats. [Blame] gives
// the same verdict on the evidence, which has nothing of any other member, and so none of their tags.
func (r *Run) Jammed(answer []byte) (v Verdict, evidence []byte, err error) {
	if r.step != jammed {
		return v, nil, ErrOutOfTurn
	}
	r.step = over
	in := wire.NewReader(answer)
	for position := range r.members.All() {
		r.parts[position].opening = readOpening(in, r.parts[position].lanes)
	}
	if err := in.Done(); err != nil {
		return v, nil, fmt.Errorf("reading the openings of a jammed run: %w", err)
	}
	if v, err = Blame(r.manifest, r.evidence(r.members)); err != nil {
		return v, nil, err
	}
	cheats := Positions{size: r.Size}
	for position := range r.members.All() {
		if slices.ContainsFunc(v.Cheats, func(c Cheat) bool { return c.Credential == r.parts[position].credential }) {
			cheats.add(position)
		}
	}
	return v, r.evidence(cheats), nil
}
