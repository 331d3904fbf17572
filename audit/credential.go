package audit

import (
	"context"
	"errors"
	"slices"

	"referendum/api"
	"referendum/federation"
	"referendum/record"
	"referendum/sig"
)

// ErrNotOnRoll says that a credential is not one of this vote. No log names it, which proves nothing about its resident.
var ErrNotOnRoll = errors.New("the code is not on its office's roll")

// A Use is what became of one credential in one referendum.
type Use struct {
	Referendum int
	// Voted says that the credential has taken a token. Which ballot carries that token is a secret.
	Voted bool
	// Asked says that it asked in time and was not served. It may have cast a ballot that was dropped below the floor.
	Asked bool
	// Cancelled is why officials ended its right to vote online, or empty. For a vote on paper it is [record.Paper].
	Cancelled record.Cause
	// Failed says that the office was recorded as failed, so that no online ballot of it is in the total.
	Failed bool
	// NoVote says that the credential had no vote in this question, so that it shows nothing about its resident.
	// For example, a replacement has none where the lost letter had voted already.
	NoVote bool
	// PaperUnknown says that its card could have been scanned after the online close without the source showing that.
	PaperUnknown bool
	// Complete says that the audit has passed the office's whole sealed log. Otherwise what is set is true, and there may be more.
	Complete bool
}

// Used reports whether it is proven that something was done with the credential.
func (u Use) Used() bool { return u.Voted || u.Asked || u.Cancelled != "" }

// Unused reports whether it is proven that the credential had a vote, and that nothing was done with it.
func (u Use) Unused() bool { return u.Complete && !u.Used() && !u.NoVote && !u.PaperUnknown }

// UsesOf shows a resident what was done in her name, in each question of her office. It audits that office and
// those above it. Every batch of a sealed log names its members, so a log that passes leaves no way to vote unseen.
// It reads the same whatever the credential is.
func UsesOf(ctx context.Context, source Source, office int, credential sig.PublicKey) ([]Use, *Report, error) {
	m := source.Manifest()
	var onRoll bool
	rollErr := source.Read(ctx, office, func(r api.Reader) error {
		roll, err := r.Roll()
		if err == nil {
			_, onRoll = roll.Index(credential)
		}
		return err
	})
	if rollErr == nil && !onRoll { // a roll that cannot be read is among the audit's findings
		return nil, nil, ErrNotOnRoll
	}
	uses := make([]Use, len(m.Referenda)) // one office's calls never overlap
	report, err := Run(ctx, source, Options{
		Offices:   func(other int) bool { return m.Covers(other, office) },
		Referenda: m.Offices[office].Referenda,
		Batch: func(b Batch) {
			if place, found := b.Roll.Index(credential); found && slices.Contains(b.Members, place) {
				uses[b.Referendum].Voted = true
			}
		},
		NotServed: func(_, referendum int, who sig.PublicKey) {
			uses[referendum].Asked = uses[referendum].Asked || who == credential
		},
		amended: func(referendum int, roll *federation.Roll, after *record.Entitlements) {
			if place, found := roll.Index(credential); found {
				u := &uses[referendum]
				u.Cancelled, u.PaperUnknown = after.Cause(place), after.TakesLateOrders()
				u.NoVote = u.Cancelled == "" && !after.Entitled(place)
			}
		},
	})
	if err != nil {
		return nil, nil, err
	}
	var found []Use
	for _, referendum := range m.Offices[office].Referenda {
		if m.IsTest(referendum) {
			continue
		}
		u := uses[referendum]
		u.Referendum = referendum
		concerns := func(f Finding) bool { return f.Referendum == "" || f.Referendum == m.Referenda[referendum].ID }
		for _, total := range report.Seals {
			if total.Referendum != referendum {
				continue
			}
			if total.Office == office && report.hasEveryCard(total.Seal) {
				u.PaperUnknown = false
			}
			if total.Office == m.Referenda[referendum].District {
				_, u.Failed = total.GapOver(m, office)
				u.Complete = onRoll && !slices.ContainsFunc(report.Findings, concerns) && !u.Failed
			}
		}
		found = append(found, u)
	}
	return found, report, nil
}

// hasEveryCard reports whether the source shows all who were registered for paper at a town after its online close. The
// record of those orders does not say that it has ended, so an earlier copy would pass too. The town's returns give their final number.
func (r *Report) hasEveryCard(town *record.Seal) bool {
	late, known := r.Late[town.Referendum][town.Office]
	paper, _ := r.Paper(town)
	sum := paper.Sums[town.Office]
	returned := sum.Settled > 0 && sum.Settled == sum.Towns && sum.Registered == town.Paper+late.Paper
	return town.Withdrawn > 0 || known && returned // a town takes no order once its vote is withdrawn
}
