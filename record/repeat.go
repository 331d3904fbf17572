package record

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"referendum/elgamal"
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

// repeats returns the box's own copies of those of some ballots that it has saved before.
func (b *Box) repeats(ballots []elgamal.Ballot) (saved []Ballot) {
	for _, ballot := range ballots {
		if b.tokens.Has(ballot.Token()) {
			saved = append(saved, b.ballotOf(ballot.Token()))
		}
	}
	return saved
}

// ballotOf returns the ballot of a token that the box has. It searches every batch, which
// spares each ballot an index that only cheats would use.
func (b *Box) ballotOf(token sig.PublicKey) Ballot {
	sought := markOf(token)
	for run, l := range b.runs {
		if at, found := sort.Find(l.len(), func(i int) int { return bytes.Compare(sought[:], l.slip(i)[:len(sought)]) }); found {
			return ballotOf(run, b.seal.Referendum, l.slip(at))
		}
	}
	panic("record: a saved token is in no batch")
}
