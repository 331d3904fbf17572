package clerk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"referendum/api"
	"referendum/api/remote"
	"referendum/audit"
	"referendum/federation"
	"referendum/record"
	"referendum/sig"
)

// A Part is what a resident has had in one referendum.
type Part string

// The parts.
const (
	Voted     Part = "voted"
	NotServed Part = "not-served"
	KeptOut   Part = "kept-out" // by the resident's own word
	OnPaper   Part = "paper"
	NotVoted  Part = "not-voted"
	Died      Part = Part(record.Died)
	Other     Part = Part(record.Other)

	// somePaper is a vote on paper, at an office that does not say for which referenda.
	somePaper Part = "some-paper"
)

// On reports whether a resident with this part belongs on a list. It fails if the office's answer does not show that.
func (p Part) On(list Part) (bool, error) {
	if p == somePaper && (list == OnPaper || list == NotVoted) {
		return false, errors.New("the office has cancelled the credential for paper, but does not say for which questions: " +
			"upgrade its replicas if they run an earlier release, and ask again")
	}
	return p == list || list == NotVoted && (p == Died || p == Other || p == KeptOut), nil
}

// ResidentsAtOnce bounds the load that a list puts on an office that is taking votes.
const ResidentsAtOnce = 16

// CheckPollBook makes sure that a poll book was made with the office's roll.
func CheckPollBook(ctx context.Context, source audit.Source, office int, residents []Row) error {
	var roll *federation.Roll
	err := source.Read(ctx, office, func(r api.Reader) (err error) {
		roll, err = r.Roll()
		return err
	})
	if err != nil {
		return err
	}
	return CheckResidents(roll, residents)
}

// CheckResidents makes sure that some residents are just the voters of a roll.
func CheckResidents(roll *federation.Roll, residents []Row) error {
	seen := make([]bool, roll.Electorate())
	for _, resident := range residents {
		place, found := roll.Index(resident.Key)
		switch {
		case !found || place >= len(seen):
			return fmt.Errorf("resident %s is not on the office's roll: this is the poll book of another office or vote", resident.ID)
		case seen[place]:
			return fmt.Errorf("the key of resident %s stands twice: give each poll book once", resident.ID)
		}
		seen[place] = true
	}
	if len(residents) != roll.Electorate() {
		return fmt.Errorf("the roll has %d voters, and the poll book %d: give the whole of it, and that of each place which shares the box",
			roll.Electorate(), len(residents))
	}
	return nil
}

// SealedParts returns each resident's part in a referendum, from the office's sealed log, which it
// audits. The report has that one seal. Before the seal, the error is api.ErrNotSealed.
func SealedParts(ctx context.Context, source audit.Source, office, referendum int, residents []Row) ([]Part, *audit.Report, error) {
	known, replaced := map[sig.PublicKey]Part{}, map[sig.PublicKey]sig.PublicKey{}
	report, err := audit.Run(ctx, source, audit.Options{ // for one office, the calls do not overlap
		Referenda: []int{referendum}, Offices: func(o int) bool { return o == office },
		Batch: func(b audit.Batch) {
			for _, place := range b.Members {
				known[b.Roll.Key(place)] = Voted
			}
		},
		NotServed: func(_, _ int, credential sig.PublicKey) { known[credential] = NotServed },
		KeptOut:   func(_, _ int, credential sig.PublicKey) { known[credential] = KeptOut },
		Order: func(o *record.Order) {
			switch c := o.Cancel; {
			case c == nil:
			case c.Cause == record.Lost:
				replaced[c.Credential] = c.Replacement
			case c.Cause == record.Paper:
				known[c.Credential] = OnPaper
			default:
				known[c.Credential] = Part(c.Cause)
			}
		},
	})
	if err != nil {
		return nil, nil, err
	}
	// Who voted does not depend on the offices above, or on the holders.
	report.Findings = slices.DeleteFunc(report.Findings, func(f audit.Finding) bool { return f.Office != source.Manifest().Offices[office].ID })
	switch {
	case len(report.Findings) > 0 && report.Findings[0].Kind == audit.Unsealed:
		return nil, nil, api.ErrNotSealed
	case len(report.Findings) > 0:
		return nil, nil, fmt.Errorf("the office's log does not pass the audit: %v", report.Findings[0])
	case len(report.Seals) == 0:
		return nil, nil, errors.New("the office was recorded as failed, and shows no log")
	}
	parts, seal, others := make([]Part, len(residents)), report.Seals[0].Seal, NotVoted
	if seal.Uncounted > 0 { // any of them may have been waiting
		others = NotServed
	}
	for i, resident := range residents {
		credential := resident.Key
		for replaced[credential] != (sig.PublicKey{}) { // the audit has shown that no spare is issued twice
			credential = replaced[credential]
		}
		parts[i] = cmp.Or(known[credential], others)
		if federation.IsPaperKey(credential) {
			parts[i] = OnPaper
		}
	}
	return parts, report, nil
}

// PresentParts asks an office that has not sealed for each resident's part so far.
func PresentParts(ctx context.Context, client *remote.Client, office, referendum int, residents []Row, timeout time.Duration) ([]Part, error) {
	parts := make([]Part, len(residents))
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(ResidentsAtOnce)
	for i := 0; i < len(residents) && ctx.Err() == nil; i++ {
		lookups.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			id := client.Manifest().Referenda[referendum].ID
			s, err := Look(ctx, client, office, residents[i].Key)
			if err == nil && s.part(id) == somePaper { // the order may have come between two of the answers
				s, err = Look(ctx, client, office, residents[i].Key)
			}
			parts[i] = s.part(id)
			return err
		})
	}
	if err := lookups.Wait(); err != nil {
		return nil, err
	}
	if slices.Contains(parts, "") {
		return nil, context.Cause(ctx)
	}
	return parts, nil
}

func (s *Standing) part(referendum string) Part {
	switch cause, _ := s.Ended(); {
	case slices.Contains(s.Voted, referendum):
		return Voted
	case slices.Contains(s.Paper, referendum):
		return OnPaper
	case cause == record.Paper && len(s.Paper) == 0: // an order is carried out for one referendum at least
		return somePaper
	case cause == record.Died || cause == record.Other:
		return Part(cause)
	}
	return NotVoted
}
