package clerk

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"referendum/federation"
	"referendum/record"
)

// forPaperKey is [Standing.Cancellation] for a resident who had paper in the vote that this one corrects. Only the poll book
// knows for which questions, so it decides what the order may give them. The office only takes each kind of order once.
func (s *Standing) forPaperKey(m *federation.Manifest, office int, row Row, g Ground, sent *Sent) (*record.Order, error) {
	if g.Cause.CanBeUndone() {
		return orderOnce(m, office, record.Cancellation{Credential: row.Key, Cause: g.Cause, Reinstated: s.Reinstated}, g, sent)
	}
	if cause := s.endedEarlier(row); cause != "" {
		return nil, fmt.Errorf("the withdrawn vote cancelled the resident, with the cause %q. If that was wrong, cancel them so again, and then give `reinstate`", cause)
	}
	here := &m.Offices[office]
	isAskedHere := func(referendum int) bool {
		return here.Holds(referendum) && !slices.Contains(s.NotAsked, m.Referenda[referendum].ID)
	}
	gains := here.ReferendaOf(g.Paper)
	if g.Cause == record.Moved {
		gains = slices.DeleteFunc(slices.Clone(m.Offices[g.To].Questions()), isAskedHere)
	}
	if len(gains) == 0 {
		return nil, cancelledEarlier(record.Paper)
	}
	owedIDs := row.OwedIDs(m)
	lacks := slices.DeleteFunc(slices.Clone(gains), func(referendum int) bool { return slices.Contains(owedIDs, m.Referenda[referendum].ID) })
	if len(lacks) == len(gains) || len(lacks) > 0 && g.Cause != record.Moved {
		return nil, fmt.Errorf("%w, and the withdrawn vote left the resident no vote on %s", cancelledEarlier(record.Paper), m.Referenda[lacks[0]].ID)
	}
	if owed := lanesOf(m, office, owedIDs) &^ lanesOf(m, office, s.NotAsked); g.Cause == record.Paper && owed&^(g.Paper|g.closed) != 0 {
		ids := slices.DeleteFunc(owedIDs, func(id string) bool { return lanesOf(m, office, []string{id})&owed == 0 })
		return nil, fmt.Errorf("the resident can get ballots only once, so name each of these that is still open: %s", strings.Join(ids, " "))
	}
	var used []string // which her departure then carries through every later move
	for referendum, q := range m.Referenda {
		if g.Cause == record.Moved && !isAskedHere(referendum) && !slices.Contains(owedIDs, q.ID) {
			used = append(used, q.ID)
		}
	}
	return orderOnce(m, office, record.Cancellation{Credential: row.Key, Cause: g.Cause, To: g.To, Used: strings.Join(used, " ")}, g, sent)
}

func orderOnce(m *federation.Manifest, office int, c record.Cancellation, g Ground, sent *Sent) (*record.Order, error) {
	order, err := record.NewCancellation(m, office, c)
	if err != nil {
		return nil, err
	}
	if step := sent.Step(order); step == Telling || step == Told {
		return nil, errors.New("an earlier run at this desk has done that")
	}
	order.Dispatch = sent.dispatch(sentCopy{g.Paper, sent.run})
	return order, nil
}

// lanesOf returns an office's lanes for some referenda's ids, of which any may be unknown.
func lanesOf(m *federation.Manifest, office int, ids []string) (lanes federation.Lanes) {
	for _, id := range ids {
		if referendum, known := m.ReferendumIndex(id); known {
			lanes |= m.Offices[office].LanesOf(referendum)
		}
	}
	return lanes
}
