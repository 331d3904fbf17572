package clerk

import (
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
	Moved     Part = Part(record.Moved)
	// NoVote is on no list: the referendum is not put to the resident at this office.
	NoVote Part = "no-vote"

	// held is on no list either: the resident has cast a ballot, which is not saved yet.
	held Part = "held"
	// keptOutUncounted is KeptOut, at an office that takes all its non-voters as not served.
	keptOutUncounted Part = "kept-out-uncounted"
	// somePaper is a vote on paper, at an office that does not say for which referenda.
	somePaper Part = "some-paper"
)

// On reports whether a resident with this part belongs on a list. It fails if the office's answer does not show that.
func (p Part) On(list Part) (bool, error) {
	if p == somePaper && (list == OnPaper || list == NotVoted) {
		return false, errors.New("the office has cancelled the credential for paper, but does not say for which questions: " +
			"upgrade its replicas if they run an earlier release, and ask again")
	}
	if p == keptOutUncounted {
		return list == KeptOut || list == NotServed, nil
	}
	return p == list || list == NotVoted && (p == Died || p == Other || p == Moved || p == KeptOut), nil
}

// ResidentsAtOnce bounds the load that a list puts on an office that is taking votes.
const ResidentsAtOnce = 16

// ReadRoll fetches an office's roll.
func ReadRoll(ctx context.Context, source audit.Source, office int) (roll *federation.Roll, _ error) {
	err := source.Read(ctx, office, func(r api.Reader) (err error) {
		roll, err = r.Roll()
		return err
	})
	return roll, err
}

// CheckResidents makes sure that some residents are just the voters of a roll, apart from those who were added.
func CheckResidents(roll *federation.Roll, residents []Row) error {
	residents = slices.DeleteFunc(slices.Clone(residents), func(r Row) bool { return r.Added })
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
	known, replaced, admitted := map[sig.PublicKey]Part{}, map[sig.PublicKey]sig.PublicKey{}, map[sig.PublicKey]bool{}
	report, err := audit.Run(ctx, source, audit.Options{ // for one office, the calls do not overlap
		Referenda: []int{referendum}, Offices: func(o int) bool { return o == office },
		Batch: func(b audit.Batch) {
			for _, place := range b.Members {
				known[b.Roll.Key(place)] = Voted
			}
		},
		NotServed: func(_, _ int, credential sig.PublicKey) { known[credential] = NotServed },
		KeptOut:   func(_, _ int, credential sig.PublicKey) { known[credential] = KeptOut },
		Cancelled: func(_, _ int, credential sig.PublicKey, cause record.Cause) {
			if cause != record.Lost && known[credential] != Voted { // whoever was left out online is owed nothing more here
				known[credential] = Part(cause)
			}
		},
		Order: func(o *record.Order) {
			if o.Admit != nil {
				admitted[o.Admit.Credential] = true
			} else if spare, issues := o.Issues(); issues {
				replaced[o.Cancel.Credential] = spare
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
		parts[i] = others
		// The audit has shown that no spare is issued twice. A letter that was replaced after the close can have a part too.
		for credential := resident.Key; credential != (sig.PublicKey{}); credential = replaced[credential] {
			if part := known[credential]; part != "" {
				parts[i] = part
			}
		}
		if parts[i] == KeptOut && others == NotServed {
			parts[i] = keptOutUncounted
		}
		if resident.Added && !admitted[resident.Key] {
			parts[i] = NoVote
		}
	}
	return parts, report, checkAdmitted(residents, parts, uint64(len(admitted)))
}

// checkAdmitted makes sure that the poll books have as many admitted residents with a vote in a referendum as the office has.
func checkAdmitted(residents []Row, parts []Part, admitted uint64) error {
	named := map[sig.PublicKey]bool{}
	for i, resident := range residents {
		if resident.Added && parts[i] != NoVote {
			named[resident.Key] = true
		}
	}
	if uint64(len(named)) < admitted {
		return fmt.Errorf("the poll book's supplement names %d of the %d whom the office has admitted, so the list could lack somebody: "+
			"copy the rows of the other desks' %s files into it, or repeat their `admit` here", len(named), admitted, AddedSuffix)
	}
	return nil
}

// MarkUnasked gives the part NoVote to each resident to whom a referendum is not put.
func MarkUnasked(parts []Part, residents []Row, roll *federation.Roll, office *federation.Office, referendum int) {
	for i := range parts {
		if place, _ := roll.Index(residents[i].Key); office.LanesAt(place)&office.LanesOf(referendum) == 0 {
			parts[i] = NoVote
		}
	}
}

// PresentParts asks an office that has not sealed for each resident's part so far.
func PresentParts(ctx context.Context, client *remote.Client, office, referendum int, residents []Row, timeout time.Duration) ([]Part, error) {
	asking, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	admitted, err := client.Admitted(asking, office, referendum)
	if err != nil {
		return nil, err
	}
	var notices []record.KeptOut
	err = client.Read(asking, office, func(r api.Reader) (err error) {
		notices, err = r.KeptOut(referendum)
		return err
	})
	if err != nil && !errors.Is(err, api.ErrNotSealed) { // there are none before the online close
		return nil, err
	}
	keptOut := map[sig.PublicKey]bool{}
	for _, notice := range record.ValidKeptOut(client.Manifest(), office, referendum, notices, func(sig.PublicKey) bool { return true }) {
		keptOut[notice.Credential] = true
	}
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
			parts[i] = s.part(id).withNotice(keptOut[s.Credential] || keptOut[residents[i].Key])
			return err
		})
	}
	if err := lookups.Wait(); err != nil {
		return nil, err
	}
	if slices.Contains(parts, "") {
		return nil, context.Cause(ctx)
	}
	return parts, checkAdmitted(residents, parts, admitted)
}

// withNotice returns the part of a resident who may have said that she was kept out. An office takes no notice from one whom it lists.
func (p Part) withNotice(left bool) Part {
	switch {
	case left && p == NotVoted:
		return KeptOut
	case left && p == NotServed:
		return keptOutUncounted
	}
	return p
}

func (s *Standing) part(referendum string) Part {
	switch cause, _ := s.Ended(); {
	case slices.Contains(s.Voted, referendum):
		return Voted
	case slices.Contains(s.NotAsked, referendum):
		return NoVote
	case slices.Contains(s.Paper, referendum):
		return OnPaper
	case cause == record.Paper && len(s.Paper) == 0: // an order is carried out for one referendum at least
		return somePaper
	case cause.CanBeUndone() || cause == record.Moved:
		return Part(cause)
	case slices.Contains(s.NotServed, referendum):
		return NotServed
	case slices.Contains(s.Held, referendum):
		return held
	}
	return NotVoted
}
