package vault

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"referendum/api"
	"referendum/audit"
	"referendum/federation"
	"referendum/internal/officials/setup"
)

// OpenReplaced opens the archive of a vote that was corrected, or its manifest alone.
func OpenReplaced(path string) (audit.Source, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return audit.OpenArchive(path)
	}
	m, err := setup.ReadManifest(path)
	return noArchive{m}, err
}

// noArchive is the record of a vote of which there is only the manifest.
type noArchive struct{ m *federation.Manifest }

func (a noArchive) Manifest() *federation.Manifest { return a.m }

func (noArchive) Read(context.Context, int, func(api.Reader) error) error {
	return errors.New("--replaced names its manifest, and must name its archive")
}

// Corrected returns those of some votes that a vote has replaced, the latest first. It fails if one is missing.
func Corrected(m *federation.Manifest, earlier []audit.Source) (chain []audit.Source, _ error) {
	for m.Replaces != [32]byte{} {
		at := slices.IndexFunc(earlier, func(a audit.Source) bool { return a.Manifest().Hash == m.Replaces })
		if at < 0 {
			return nil, fmt.Errorf("this vote corrects the one with the fingerprint %s, which has the same secrets: "+
				"give --replaced with its manifest or its archive", federation.Fingerprint(m.Replaces))
		}
		chain, m = append(chain, earlier[at]), earlier[at].Manifest()
	}
	return chain, nil
}

// CheckReplaced is [CheckFinal] for the votes that a correction has replaced, which have the same secrets.
// A question of theirs may have closed before the withdrawal, and then its count stands. So each that
// was not put again must be final, void, or among the abandoned ids. Its archive must have all that the copies' replicas have.
func CheckReplaced(ctx context.Context, m *federation.Manifest, corrected []audit.Source, office int, abandoned []string, now time.Time, copies ...Copy) error {
	later := []*federation.Manifest{m}
	for _, vote := range corrected {
		old := vote.Manifest()
		if then := counterpart(old, &m.Offices[office]); then >= 0 {
			standing := slices.DeleteFunc(concerning(old, then), func(referendum int) bool {
				return slices.ContainsFunc(later, func(m *federation.Manifest) bool { return putsAgain(m, old, &old.Referenda[referendum]) })
			})
			givenUp := slices.DeleteFunc(slices.Clone(standing), func(referendum int) bool { return !slices.Contains(abandoned, old.Referenda[referendum].ID) })
			if _, err := checkTotals(ctx, vote, then, slices.Clone(standing), givenUp, now); err != nil {
				return fmt.Errorf("the vote that was corrected has a question that was not put again: %w\n"+
					"If it was withdrawn and never sealed, give it as --abandon", err)
			}
			counted := slices.DeleteFunc(standing, func(referendum int) bool { return slices.Contains(givenUp, referendum) })
			if err := checkOldReplicas(ctx, vote, then, counted, copies); err != nil {
				return fmt.Errorf("of the vote that was corrected, %w", err)
			}
		}
		later = append(later, old)
	}
	return nil
}

// putsAgain reports whether a correction repeats a question of an earlier vote. One of version 5 does not say, so there its id or its text decides.
func putsAgain(m, old *federation.Manifest, q *federation.Referendum) bool {
	if m.Version < federation.LineageVersion {
		return slices.ContainsFunc(m.Questions(), func(again federation.Referendum) bool {
			return federation.FoldID(again.ID) == federation.FoldID(q.ID) || again.Question == q.Question && m.Offices[again.District].ID == old.Offices[q.District].ID
		})
	}
	return slices.ContainsFunc(m.Earlier, func(vote federation.EarlierVote) bool {
		return vote.Hash == old.Hash && slices.ContainsFunc(vote.Questions, func(e federation.EarlierQuestion) bool { return e.ID == q.ID && e.Fate == federation.Repeated })
	})
}

// checkOldReplicas is [CheckCurrent] for some referenda of a corrected vote, whose offices run no more.
func checkOldReplicas(ctx context.Context, vote audit.Source, office int, counted []int, copies []Copy) error {
	archive, isArchive := vote.(*audit.Archive)
	if !isArchive || len(counted) == 0 {
		return nil
	}
	others := slices.DeleteFunc(concerning(vote.Manifest(), office), func(referendum int) bool { return slices.Contains(counted, referendum) })
	held, err := readHoldings(ctx, archive, office, others)
	for i := 0; i < len(copies) && err == nil; i++ {
		old, _ := copiesAt(vote.Manifest(), copies[i].dir) // it may be of another vote
		err = held.checkReplicas(ctx, old)
	}
	return err
}

// counterpart finds an office in another manifest of a corrected vote, or returns -1. It may have a new id, or new keys.
func counterpart(m *federation.Manifest, office *federation.Office) int {
	if at := slices.IndexFunc(m.Offices, func(o federation.Office) bool { return o.Exchange == office.Exchange }); at >= 0 {
		return at
	}
	return slices.IndexFunc(m.Offices, func(o federation.Office) bool { return o.ID == office.ID })
}
