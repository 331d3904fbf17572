package shuffle

import (
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// A step is what a run is collecting.
type step int

const (
	takingCommits step = iota
	takingVectors
	mixing
	over
)

// A Run is the office's side of one run. The caller decides when each step has
// waited long enough. The Add methods are cheap and keep the bytes that they
// are given; hashes and signatures are checked together when the step closes.
type Run struct {
	table
	signer *federation.Signer
	roll   *federation.Roll
	roster *Roster
	step   step
	listed sig.Digest
	total  *sum // of the members' vectors, as the relay last got it
	shed   bool // the relay has named spoilt deposits
}

// NewRun starts the run of a roster that signer signed. The credentials are those
// of its places, and are on the roll.
func NewRun(signer *federation.Signer, roll *federation.Roll, roster *Roster, credentials []sig.PublicKey) *Run {
	r := &Run{table: newTable(roster), signer: signer, roll: roll, roster: roster}
	for place, credential := range credentials {
		r.parts[place].credential = credential
	}
	return r
}

// Committed returns the places whose commit counts.
func (r *Run) Committed() Places { return r.committed }

// Members returns the places whose vector counts.
func (r *Run) Members() Places { return r.members }

// AddCommit takes the commit of a place.
func (r *Run) AddCommit(place int, body []byte) error {
	if r.step != takingCommits || place < 0 || place >= r.Size || r.committed.Has(place) {
		return ErrOutOfTurn
	}
	c, err := ParseCommit(body)
	if err != nil {
		return err
	}
	if c.Run != r.run || c.Place != place {
		return invalid("the commit is not for place %d of this run", place)
	}
	p := &r.parts[place]
	p.hash, p.escrow, p.commitSignature = c.VectorHash, c.Escrow, c.Signature
	r.committed.add(place)
	return nil
}

// CloseCommits returns the list, for every place that is then [Run.Committed].
// The error may be ErrVoid.
func (r *Run) CloseCommits() ([]byte, error) {
	if r.step != takingCommits {
		return nil, ErrOutOfTurn
	}
	for _, place := range r.falseCommits() {
		r.committed.remove(place)
	}
	if err := r.checkCrowd(r.committed); err != nil {
		return nil, err
	}
	l := r.list()
	r.step, r.listed = takingVectors, l.digest()
	return r.signer.Statement(purposeList, l.encode()).Append(nil), nil
}

// checkCrowd ends the run if some places do not hide each other.
func (r *Run) checkCrowd(places Places) error {
	err := places.CheckCrowd(r.signer.Manifest().Mixing.Floor)
	if err != nil {
		r.step = over
	}
	return err
}

// AddVector takes the vector of a place, whose voter is entitled in some lanes.
func (r *Run) AddVector(place int, entitled federation.Lanes, body []byte) error {
	if r.step != takingVectors || !r.committed.Has(place) || r.members.Has(place) {
		return ErrOutOfTurn
	}
	v, err := ParseVector(body)
	switch {
	case err != nil:
		return err
	case v.Run != r.run || v.Place != place || v.List != r.listed:
		return invalid("the vector is not for place %d of this list", place)
	case v.Lanes == 0 || v.Lanes&^(r.Lanes&entitled) != 0:
		return invalid("place %d is not entitled to the lanes of its vector", place)
	case len(v.Seeds) != len(r.committed.others().near(place)) || len(v.Data) != r.VectorSize() ||
		len(v.Deposit) != depositSize(r.signer.Manifest(), r.office, v.Lanes):
		return invalid("the vector of place %d has the wrong size", place)
	}
	r.parts[place].take(v)
	r.members.add(place)
	return nil
}

// CloseVectors fixes the members, and returns the request for the run's relay. A
// vector that is not the one promised is as good as none. The error may be ErrVoid.
func (r *Run) CloseVectors() ([]byte, error) {
	if r.step != takingVectors {
		return nil, ErrOutOfTurn
	}
	r.step = mixing
	return r.leaveOut(slices.Concat(r.falseData(), r.falseVectors(r.signer.Manifest())))
}

// Shed leaves out the members whose deposits the relay could not open, and returns
// a new request. That hands the relay their escrows, so it works once, and only
// if a crowd remains.
func (r *Run) Shed(spoilt Places) ([]byte, error) {
	if r.step != mixing || r.shed || !spoilt.within(r.members) {
		return nil, ErrOutOfTurn
	}
	r.shed = true
	return r.leaveOut(slices.Collect(spoilt.All()))
}

func (r *Run) leaveOut(places []int) ([]byte, error) {
	for _, place := range places {
		r.members.remove(place)
	}
	if err := r.checkCrowd(r.members); err != nil {
		return nil, err
	}
	r.total = r.add()
	return r.mixRequest(), nil
}

// Mixed takes the relay's answer to a run that decodes. It returns the transcript,
// and what [CheckTranscript] and [Spare.Check] would make of the two.
func (r *Run) Mixed(answer []byte) (transcript []byte, result Result, spare *Spare, err error) {
	if r.step != mixing {
		return nil, Result{}, nil, ErrOutOfTurn
	}
	r.step = over
	in, m, missing := wire.NewReader(answer), r.signer.Manifest(), r.missing()
	for place := range r.members.All() {
		r.parts[place].rebuilt = readBlocks(in, len(missing.near(place)))
	}
	if spare, err = ParseSpare(in.Rest()); err != nil {
		return nil, Result{}, nil, err
	}
	if result, err = r.result(m, r.roll, r.total); err != nil {
		return nil, Result{}, nil, err
	}
	if err := spare.Check(m, r.office, &result); err != nil {
		return nil, Result{}, nil, err
	}
	return r.transcript(), result, spare, nil
}

// Jammed takes the relay's answer to a run that does not decode. It returns the
// secret of the escrow key, and the input of [Blame].
func (r *Run) Jammed(answer []byte) (secret [32]byte, evidence []byte, err error) {
	if r.step != mixing {
		return secret, nil, ErrOutOfTurn
	}
	r.step = over
	in := wire.NewReader(answer)
	in.Fill(secret[:])
	for place := range r.members.All() {
		r.parts[place].opening = readOpening(in, r.parts[place].lanes)
	}
	if err := in.Done(); err != nil {
		return secret, nil, fmt.Errorf("reading the openings of a jammed run: %w", err)
	}
	return secret, r.evidence(secret), nil
}
