package record

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sort"

	"referendum/federation"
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

// earlierOf returns the batches of those ballots that are not of a run, in ascending order.
func earlierOf(run shuffle.RunID, ballots []Ballot) (earlier []Earlier) {
	for i := range ballots {
		if b := &ballots[i]; b.Run != run {
			earlier = append(earlier, Earlier{b.Referendum, b.Run})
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
func (b *Box) Repeats(batch shuffle.Polynomial, in *Intake) (saved []Ballot) {
	if in.Len() == batch.Degree() {
		return nil
	}
	var own []shuffle.Tag
	for ballot := range slices.Chunk(in.ballots, in.ballotSize()) {
		own = append(own, b.tagOf(sig.PublicKey(ballot)))
	}
	// It searches every batch, which spares each ballot an index that only cheats would use.
	rest, first := batch.Without(own), map[shuffle.Tag]Ballot{}
	for run, l := range b.runs {
		// Only a token's own maker can use it on both paths, so no honest voter's is in a mixed batch.
		if l.Mixed() || !l.Polynomial.Meets(rest) {
			continue
		}
		for at := range l.len() {
			ballot := ballotOf(run, b.seal.Referendum, l.slip(at))
			tag := b.tagOf(ballot.Token)
			// A cheat may have two tokens with one tag, and all replicas must take the same.
			if other, taken := first[tag]; rest.IsRoot(tag) && (!taken || ballot.Encrypted < other.Encrypted) {
				first[tag] = ballot
			}
		}
	}
	return slices.Collect(maps.Values(first))
}

// StoredRepeats is [Box.Repeats] for a run that release 0.7.0 issued, whose bundle is signed already.
// That release went by the ballots in the envelopes, and took the first eight.
func (b *Box) StoredRepeats(issued func(token sig.PublicKey) bool, cast Checked) (saved []Ballot) {
	const most = 8
	for _, ballot := range firstOfEachToken(slices.Clone(cast.ballots)) {
		if len(saved) == most || !issued(ballot.Token()) {
			continue
		}
		if earlier, found := b.find(ballot.Token()); found {
			saved = append(saved, earlier)
		}
	}
	return saved
}

// find returns the ballot that has used up a token.
func (b *Box) find(token sig.PublicKey) (Ballot, bool) {
	batch, used := b.tokens.Batch(token)
	if !used {
		return Ballot{}, false
	}
	l, sought := b.saves[batch], markOf(token)
	at, _ := sort.Find(l.len(), func(i int) int { return bytes.Compare(sought[:], l.slip(i)[:len(sought)]) })
	return ballotOf(l.Run, b.seal.Referendum, l.slip(at)), true
}

func (b *Box) tagOf(token sig.PublicKey) shuffle.Tag {
	return shuffle.TagIn(b.manifest, b.seal.Office, b.seal.Referendum, token)
}
