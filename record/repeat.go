package record

import (
	"bytes"
	"cmp"
	"slices"

	"referendum/elgamal"
	"referendum/federation"
	"referendum/merkle"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// A ballot is true in any run, so whoever has seen one can cast it in another run first. It
// is saved there, once. Its own run's bundle then covers it as it stands under that earlier
// run, so that its voter has a receipt all the same. The bundle names such runs, and every
// member looks all of them up, or asking for one would show whose the ballot is.

// MaxEarlier is the most earlier batches that a bundle names: one for each ballot. Each takes a cheat.
const MaxEarlier = federation.MaxLanes * federation.MaxBatch

// An Earlier is a batch that had saved one of a later run's ballots already.
type Earlier struct {
	Referendum int
	Run        shuffle.RunID
}

func appendEarlier(b []byte, e Earlier) []byte {
	return append(wire.AppendU32(b, e.Referendum), e.Run[:]...)
}

func readEarlier(r *wire.Reader) (e Earlier) {
	e.Referendum = r.U32()
	r.Fill(e.Run[:])
	return e
}

// A Covered is what a bundle has of one ballot: the batch that it stands under, and its leaf.
type Covered struct {
	Batch Earlier
	Leaf  merkle.Hash
}

// Covered returns that of the ballot.
func (b *Ballot) Covered() Covered { return Covered{Earlier{b.Referendum, b.Run}, b.leaf()} }

// earlierOf returns the batches of those ballots that are not of a run, in ascending order.
func earlierOf(run shuffle.RunID, ballots []Covered) (earlier []Earlier) {
	for _, b := range ballots {
		if b.Batch.Run != run {
			earlier = append(earlier, b.Batch)
		}
	}
	slices.SortFunc(earlier, func(a, b Earlier) int {
		return cmp.Or(cmp.Compare(a.Referendum, b.Referendum), CompareRuns(a.Run, b.Run))
	})
	return slices.Compact(earlier)
}

// runsOf returns a run, and then the earlier ones of a referendum.
func runsOf(run shuffle.RunID, earlier []Earlier, referendum int) []shuffle.RunID {
	runs := []shuffle.RunID{run}
	for _, e := range earlier {
		if e.Referendum == referendum {
			runs = append(runs, e.Run)
		}
	}
	return runs
}

// Runs returns the runs whose batches a voter fetches to find a checked receipt's ballot.
// They are the same for every member of its run.
func (r *Receipt) Runs() []shuffle.RunID {
	body := readBundleBody(wire.NewReader(r.Statement.Body))
	if runs := runsOf(body.run, body.earlier, r.Cast.Referendum); slices.Contains(runs, r.Cast.Run) {
		return runs
	}
	return []shuffle.RunID{r.Cast.Run} // the oldest bodies name none
}

// Repeats returns the box's ballots whose tokens a batch issues again, besides those of its intake.
//
// It goes by tags alone. A relay knows whose envelope is whose, and a transcript shows every tag. If it
// took the envelope too, a colluder could try a tag with a voter's envelope, and see whether they match.
func (b *Box) Repeats(batch shuffle.Polynomial, in *Intake) (saved []Covered) {
	if in.Len() == batch.Degree() {
		return nil
	}
	var own []shuffle.Tag
	for ballot := range slices.Chunk(in.ballots, in.ballotSize()) {
		own = append(own, b.tagOf(sig.PublicKey(ballot)))
	}
	// It searches every batch, which spares each ballot an index that only cheats would use.
	rest, lowest := batch.Without(own), map[shuffle.Tag]sig.PublicKey{}
	for _, earlier := range b.tokens.batches {
		// Only a token's own maker can use it on both paths, so no honest voter's is in a mixed batch.
		if earlier.Mixed() || !earlier.Polynomial.Meets(rest) {
			continue
		}
		for at := range earlier.len() {
			token := b.tokens.token(earlier, at)
			tag := b.tagOf(token)
			// A cheat may have two tokens with one tag, and all replicas must take the same.
			if other, taken := lowest[tag]; rest.IsRoot(tag) && (!taken || bytes.Compare(token[:], other[:]) < 0) {
				lowest[tag] = token
			}
		}
	}
	for _, token := range lowest {
		saved = append(saved, b.covered(b.tokens.find(token)))
	}
	return saved
}

// StoredRepeats is [Box.Repeats] for a run that release 0.7.0 issued, whose bundle is signed already.
// That release went by the ballots in the envelopes, and took the first eight.
func (b *Box) StoredRepeats(issued func(token sig.PublicKey) bool, cast Checked) (saved []Covered) {
	const most = 8
	for _, ballot := range firstOfEach(slices.Clone(cast.ballots), elgamal.Ballot.Token) {
		if len(saved) == most || !issued(ballot.Token()) {
			continue
		}
		if l, at := b.tokens.find(ballot.Token()); l != nil {
			saved = append(saved, b.covered(l, at))
		}
	}
	return saved
}

func (b *Box) covered(l *lane, at int) Covered {
	return Covered{Earlier{b.seal.Referendum, l.Run}, l.leaves[at]}
}

func (b *Box) tagOf(token sig.PublicKey) shuffle.Tag {
	return shuffle.TagIn(b.manifest, b.seal.Office, b.seal.Referendum, token)
}
