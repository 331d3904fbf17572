package correction

import (
	"context"
	"slices"
	"time"

	"referendum/api"
	"referendum/api/remote"
	"referendum/audit"
	"referendum/federation"
	"referendum/internal/officials/clerk"
	"referendum/record"
)

// Counted returns the ids of a vote's questions that have a total, and that no town has withdrawn. The next vote may take those
// for finished. If the source is the offices themselves, ask gives their statuses, which show a withdrawal after the seal too.
func Counted(ctx context.Context, source api.Source, ask api.Ask) map[string]bool {
	m, counted := source.Manifest(), map[string]bool{}
	var questions, offices []int
	for referendum := range m.Questions() {
		questions = append(questions, referendum)
	}
	for i, read := range clerk.ToEach(remote.WithoutPatience(ctx), questions, lostWait, func(ctx context.Context, referendum int) error {
		var total *record.SignedSeal
		if err := source.Read(ctx, m.Referenda[referendum].District, func(r api.Reader) (err error) {
			total, err = r.Seal(referendum)
			return err
		}); err != nil {
			return err
		}
		withdrawn, err := audit.WasWithdrawn(ctx, source, total.Seal)
		if withdrawn {
			return record.ErrWithdrawn
		}
		return err
	}) {
		counted[m.Referenda[questions[i]].ID] = read.Err == nil
	}
	for office := range m.Offices {
		if ask != nil { // those above remember the withdrawal of a town that is switched off
			offices = append(offices, office)
		}
	}
	for _, replicas := range statuses(ctx, m, ask, offices) {
		for id := range counted {
			counted[id] = counted[id] && !saysWithdrawn(replicas, id)
		}
	}
	return counted
}

// LastPolls returns, by the id of each question that is not counted, the latest closing time that any office names, with
// its extensions. The offices above are asked too, since they know of an extension at a town that does not answer.
func LastPolls(ctx context.Context, m *federation.Manifest, ask api.Ask, counted map[string]bool) map[string]time.Time {
	var offices []int
	for office := range m.Offices {
		if slices.ContainsFunc(m.Offices[office].Referenda, func(r int) bool { return !m.Referenda[r].IsTest() && !counted[m.Referenda[r].ID] }) {
			offices = append(offices, office)
		}
	}
	last := map[string]time.Time{}
	for _, replicas := range statuses(ctx, m, ask, offices) {
		for _, status := range replicas {
			for _, r := range status.Referenda {
				if poll := r.LastPoll(); poll.After(last[r.ID]) {
					last[r.ID] = poll
				}
			}
		}
	}
	return last
}

// saysWithdrawn reports whether any of some replicas has a question as withdrawn, online or on paper, at its own office or beneath it.
func saysWithdrawn(heard []api.Status, id string) bool {
	return slices.ContainsFunc(heard, func(s api.Status) bool {
		r := s.Referendum(id)
		return r != nil && (r.Withdrawn || r.PaperWithdrawn || len(r.WithdrawnAt) > 0)
	})
}
