package vault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"referendum/audit"
	"referendum/federation"
	"referendum/record"
)

// CheckFinal returns an error while an office's secrets could still be needed. The archive must have
// the total of every question whose count rests on the office, as [concerning] has them. A total never
// changes, so no key can add to it. The office's own log is recounted too, since it will serve that no more.
// An office without secrets takes no return either, so a count with paper ballots must be certified.
// So must any other whose district would then be unable to log a certificate.
// The abandoned referenda are those that officials know will never have a total.
func CheckFinal(ctx context.Context, archive audit.Source, office int, abandoned []int, now time.Time) error {
	m := archive.Manifest()
	if m.Version < federation.LodgingVersion {
		return errors.New("this vote is of an earlier release, whose secrets may serve a later vote too: give the archive of the last vote that they served")
	}
	withdrawn, err := checkTotals(ctx, archive, office, concerning(m, office), abandoned, now)
	if withdrawn != "" {
		return fmt.Errorf("%s was withdrawn, and a correction has the same secrets: give the archive of the correction. "+
			"Only if none was made and none will be, give --abandon %[1]s, seven days or more after its hard stop", withdrawn)
	}
	return err
}

// checkTotals returns an error unless each of some referenda is final, abandoned or void. It names one that was withdrawn anywhere.
func checkTotals(ctx context.Context, archive audit.Source, office int, referenda, abandoned []int, now time.Time) (withdrawn string, _ error) {
	m := archive.Manifest()
	for _, referendum := range abandoned {
		if ref := &m.Referenda[referendum]; now.Before(record.EmbargoEnds(m, referendum)) {
			return "", fmt.Errorf("%s cannot be abandoned until seven days after the hard stop of its last poll, since voting may be going on", ref.ID)
		}
	}
	needed := slices.DeleteFunc(referenda, func(referendum int) bool { return slices.Contains(abandoned, referendum) })
	if len(needed) == 0 {
		return "", nil
	}
	report, err := audit.Run(ctx, archive, audit.Options{Referenda: needed, Offices: func(other int) bool {
		return other == office || slices.ContainsFunc(needed, func(referendum int) bool { return m.Referenda[referendum].District == other })
	}})
	if err != nil {
		return "", err
	}
	if len(report.Findings) > 0 {
		return "", fmt.Errorf("the archive does not show that every count is final: %s", report.Findings[0])
	}
	for _, referendum := range needed {
		ref := &m.Referenda[referendum]
		at := slices.IndexFunc(report.Seals, func(s *record.SignedSeal) bool { return s.Referendum == referendum && s.Office == ref.District })
		if at < 0 {
			return withdrawn, fmt.Errorf("the archive has no total of %s", ref.ID)
		}
		seal := report.Seals[at].Seal
		paper, _ := report.Paper(seal)
		if was, err := audit.WasWithdrawn(ctx, archive, seal); err != nil {
			return withdrawn, err
		} else if was {
			withdrawn = ref.ID
		}
		hasPaper := seal.ExpectsPaper(m) || paper.Sums[ref.District].Received > 0
		if paper.Certificate != nil || paper.Decide(m, seal).IsVoid() {
			continue
		}
		advice := fmt.Sprintf("once the officials of %s have run `referendum certify`, get the archive again", m.Offices[ref.District].ID)
		if hasPaper {
			return withdrawn, fmt.Errorf("the count of the paper ballots of %s is not final: %s", ref.ID, advice)
		}
		if office == ref.District || slices.Contains(m.KeeperOffices(ref.District), office) {
			return withdrawn, fmt.Errorf("the result of %s could never be binding: %s", ref.ID, advice)
		}
	}
	return withdrawn, nil
}

// concerning returns the referenda of an office, of those whose keeper it is, and of the towns whose holders
// those are: a holder gives its share of a count only once its keepers have the closing.
func concerning(m *federation.Manifest, office int) (referenda []int) {
	for _, other := range append(m.KeptBy(federation.ReplicaID{Office: office}), office) {
		for served := range m.Offices {
			if served == other || m.RecordsFor(other, served) {
				referenda = append(referenda, m.Offices[served].Questions()...)
			}
		}
	}
	slices.Sort(referenda)
	return slices.Compact(referenda)
}
