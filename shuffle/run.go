package shuffle

import (
	"fmt"
	"slices"
	"time"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// A step is what a run is collecting.
type step int

const (
	takingCommits step = iota
	takingVectors
	takingKeys
	takingOpenings
	over
)

// A Run is the office's side of one run. The caller decides when each step has
// waited long enough. The Add methods are cheap and keep the bytes that they
// are given; the signatures are checked together when the step closes.
type Run struct {
	// Gather, set before CloseVectors, is how long the status tells the relay to
	// keep keys back. It should be enough for most members to answer. A key sent
	// on its twelfth share would tell the office, which knows every round trip,
	// whether one of the twelve fastest neighbours has vanished.
	Gather time.Duration

	signer  *federation.Signer
	step    step
	present Places // who has answered the step under way, or the last one
	list    list
	keys    map[int]sig.Exchange // the pad keys of the missing
	evidence
}

// NewRun starts the run of a roster that signer signed.
func NewRun(signer *federation.Signer, roster *Roster) *Run {
	return &Run{signer: signer, present: Places{size: roster.Size}, keys: map[int]sig.Exchange{}, evidence: newEvidence(roster)}
}

// Roster returns the run's roster.
func (r *Run) Roster() *Roster { return r.roster }

// Members returns the places whose vector counts, once CloseVectors has been called.
func (r *Run) Members() Places { return r.present }

// AddCommit takes the commit of the member at a place.
func (r *Run) AddCommit(place int, body []byte) error {
	if r.step != takingCommits || place < 0 || place >= r.roster.Size || r.present.Has(place) {
		return ErrOutOfTurn
	}
	c, err := ParseCommit(body)
	if err != nil {
		return err
	}
	if err := c.check(r.roster.shape(), place); err != nil {
		return err
	}
	r.commits[place] = c
	r.present.add(place)
	return nil
}

// CloseCommits returns the list to send to each place, which is nil for one
// that sent no commit or forged its signature. The error may be ErrVoid.
func (r *Run) CloseCommits() ([][]byte, error) {
	if r.step != takingCommits {
		return nil, ErrOutOfTurn
	}
	for _, place := range r.forgers(r.present, r.commitClaim) {
		r.commits[place] = nil
		r.present.remove(place)
	}
	if err := r.checkCrowd(); err != nil {
		return nil, err
	}
	r.list = r.listOf(r.present)
	signed := r.signer.Statement(purposeList, r.list.encode()).Append(nil)
	lists := make([][]byte, r.roster.Size)
	for place := range r.present.All() {
		lists[place] = append(make([]byte, 0, len(signed)+2*reach*elementSize), signed...)
	}
	for dealer := range r.present.All() {
		for slot, holder := range neighbours(dealer, r.roster.Size) {
			if r.present.Has(holder) {
				lists[holder] = append(lists[holder], r.commits[dealer].Shares[slot].Sealed[:]...)
			}
		}
	}
	r.step, r.present = takingVectors, Places{size: r.roster.Size}
	return lists, nil
}

// checkCrowd ends the run if those present do not hide each other.
func (r *Run) checkCrowd() error {
	err := r.present.CheckCrowd(r.signer.Manifest().Mixing.Floor)
	if err != nil {
		r.step = over
	}
	return err
}

// AddVector takes the vector of the member at a place.
func (r *Run) AddVector(place int, body []byte) error {
	if r.step != takingVectors || !r.list.committed.Has(place) || r.present.Has(place) {
		return ErrOutOfTurn
	}
	v, err := ParseVector(body)
	if err != nil {
		return err
	}
	if err := v.check(r.roster.shape(), r.list, r.commits[place]); err != nil {
		return err
	}
	r.vectors[place] = v
	r.present.add(place)
	return nil
}

// CloseVectors fixes the members, and returns the status for the relay. It is
// nil if nobody is missing, and Decode can follow at once. The error may be ErrVoid.
func (r *Run) CloseVectors() ([]byte, error) {
	if r.step != takingVectors {
		return nil, ErrOutOfTurn
	}
	for _, place := range r.forgers(r.present, r.vectorClaim) {
		r.vectors[place] = nil
		r.present.remove(place)
	}
	if err := r.checkCrowd(); err != nil {
		return nil, err
	}
	for place := range r.missing().All() {
		if r.present.around(place) < threshold {
			r.step = over
			return nil, fmt.Errorf("%w: too few neighbours of place %d remain to rebuild its key", ErrVoid, place)
		}
	}
	if r.step = takingKeys; r.missing().Len() == 0 {
		return nil, nil
	}
	return r.signStatus(), nil
}

func (r *Run) signStatus() []byte {
	s := status{run: r.roster.Run, list: r.list.digest(), gather: r.Gather, members: r.present}
	for place := range r.missing().All() {
		d := dealer{place: place, credential: r.roster.Joins[place].Credential, pad: r.roster.Joins[place].Pad}
		for _, dealt := range r.commits[place].Shares {
			d.hashes = append(d.hashes, dealt.Hash[:]...)
		}
		s.missing = append(s.missing, d)
	}
	return r.signer.Statement(purposeStatus, s.encode()).Append(nil)
}

func (r *Run) missing() Places { return r.list.committed.without(r.present) }

// AddKey takes an item from a [Recovery]. The same item may come again.
func (r *Run) AddKey(item []byte) error {
	if r.step != takingKeys && r.step != takingOpenings {
		return ErrOutOfTurn
	}
	in := wire.NewReader(item)
	k := readKeyItem(in)
	if err := in.Done(); err != nil {
		return fmt.Errorf("reading a rebuilt key: %w", err)
	}
	if !r.missing().Has(k.dealer) {
		return invalid("place %d is not missing", k.dealer)
	}
	join := &r.roster.Joins[k.dealer]
	if k.provesSpoilt(join, r.commits[k.dealer]) {
		r.spoilt[k.dealer] = &k
		return nil
	}
	key := padKey(join.Credential, k.secret)
	if k.spoilt != nil || key.Public != join.Pad {
		return invalid("that is not the pad key of place %d", k.dealer)
	}
	r.keys[k.dealer] = key
	return nil
}

// Recovered reports whether Decode has nothing more to wait for: it has every
// missing key, or proof that one was never dealt.
func (r *Run) Recovered() bool {
	return r.step == takingKeys && (len(r.keys) == r.missing().Len() || r.anySpoilt())
}

func (r *Run) anySpoilt() bool {
	return slices.ContainsFunc(r.spoilt, func(k *keyItem) bool { return k != nil })
}

// Decode returns the run's encoded transcript, and what [Transcript.Check] makes
// of it. If a key is still missing or the sum is no polynomial of the members'
// tags, the error is ErrJammed, and the run goes on to take openings.
func (r *Run) Decode(roll *federation.Roll) ([]byte, Result, error) {
	if r.step != takingKeys {
		return nil, Result{}, ErrOutOfTurn
	}
	r.step = takingOpenings
	// A proof of spoilt shares tells which members were there to return them, so
	// a run in which the office has seen one must never be issued.
	if len(r.keys) < r.missing().Len() || r.anySpoilt() {
		return nil, Result{}, fmt.Errorf("%w: the key of a missing member was not rebuilt", ErrJammed)
	}
	t := r.transcript()
	result, err := t.decode(r.roster.shape(), roll)
	if err != nil {
		return nil, Result{}, err
	}
	r.step = over
	return t.Encode(), result, nil
}

func (r *Run) transcript() *Transcript {
	t := &Transcript{header: r.roster.Header, committed: r.list.committed, members: r.present, parts: make([]part, r.roster.Size)}
	for place := range r.missing().All() {
		t.parts[place].hash = r.commits[place].VectorHash
	}
	for place := range r.present.All() {
		v, join := r.vectors[place], &r.roster.Joins[place]
		p := part{credential: join.Credential, signature: v.Signature, data: v.Data, given: v.Seeds}
		for _, other := range neighbours(place, r.roster.Size) {
			if key, ok := r.keys[other]; ok {
				agreed, _ := key.Agree(join.Pad)
				p.rebuilt = append(p.rebuilt, padSeed(r.roster.Run, place, other, agreed))
			}
		}
		t.parts[place] = p
	}
	return t
}

// AddOpening takes what [Member.Opening] returned, once Decode has found the run
// jammed. The same item may come again.
func (r *Run) AddOpening(item []byte) error {
	if r.step != takingOpenings {
		return ErrOutOfTurn
	}
	in := wire.NewReader(item)
	o := readOpening(in)
	if err := in.Done(); err != nil {
		return fmt.Errorf("reading an opening: %w", err)
	}
	if !r.list.committed.Has(o.place) {
		return invalid("place %d did not commit", o.place)
	}
	if _, _, ok := o.keys(&r.roster.Joins[o.place]); !ok {
		return invalid("those are not the keys of place %d", o.place)
	}
	r.openings[o.place] = &o
	return nil
}

// Unopened returns how many members have not opened their keys.
func (r *Run) Unopened() (n int) {
	for place := range r.present.All() {
		if r.openings[place] == nil {
			n++
		}
	}
	return n
}

// Evidence returns the input of [Blame] for a jammed run, with the openings so far.
func (r *Run) Evidence() []byte { return r.encode() }
