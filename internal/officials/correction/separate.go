package correction

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/officials/setup"
)

// CheckSeparate refuses a manifest that takes the place of an earlier vote without saying so, whatever its questions are called.
// That vote's towns are asked, since only they know of a withdrawal or an extension.
func CheckSeparate(ctx context.Context, m, earlier *federation.Manifest, ask api.Ask, now time.Time) error {
	var towns []int
	for office := range earlier.Offices {
		if earlier.Offices[office].Municipal() && sharesPlace(m, &earlier.Offices[office]) {
			towns = append(towns, office)
		}
	}
	heard := latest(statuses(ctx, earlier, ask, towns))
	goesOn := slices.ContainsFunc(heard, func(town api.Status) bool { return !slices.ContainsFunc(town.Referenda, isWithdrawn) })
	for referendum, q := range earlier.Questions() {
		said, again := hear(heard, &q), setup.PutsAgain(m, earlier, referendum)
		switch address := sharedAddress(m, earlier); {
		case said.withdrawn && (again || !goesOn):
			return mustReplace(earlier, "was withdrawn. If it is given up for good, stop its replicas")
		case !now.Before(said.closes):
		case again:
			return mustReplace(earlier, fmt.Sprintf("has not closed %s, which this one puts again", q.ID))
		case address != "" && isOpenBetween(m, q.Opens, said.closes):
			return mustReplace(earlier, fmt.Sprintf("needs the server at %s while this one is open", address))
		}
	}
	return ctx.Err()
}

func mustReplace(earlier *federation.Manifest, why string) error {
	return fmt.Errorf("the vote whose fingerprint starts with %.2x %s.\n%s", earlier.Hash, why, setup.HowToCorrect)
}

// latest returns the status of each town's most advanced replica.
func latest(towns map[int][]api.Status) (heard []api.Status) {
	for _, replicas := range towns {
		heard = append(heard, slices.MaxFunc(replicas, func(a, b api.Status) int { return cmp.Compare(a.Applied, b.Applied) }))
	}
	return heard
}

// hours are what the towns that answer say of one question.
type hours struct {
	withdrawn bool      // at any
	closes    time.Time // the latest, online or on paper
}

func hear(heard []api.Status, q *federation.Referendum) hours {
	h := hours{closes: lastClose(q)}
	for i := range heard {
		r := heard[i].Referendum(q.ID)
		if r == nil {
			continue
		}
		h.withdrawn = h.withdrawn || isWithdrawn(*r)
		if (r.Phase == api.Pending || r.Phase == api.Open) && r.Closes.After(h.closes) {
			h.closes = r.Closes
		}
	}
	return h
}

func isWithdrawn(r api.ReferendumStatus) bool { return r.Withdrawn || r.PaperWithdrawn }

func lastClose(q *federation.Referendum) time.Time {
	return slices.MaxFunc([]time.Time{q.Closes, q.PaperCloses}, time.Time.Compare)
}

func sharesPlace(m *federation.Manifest, earlier *federation.Office) bool {
	return slices.ContainsFunc(earlier.Sharers(), func(place federation.Place) bool {
		_, found := m.OfficeOfPlace(place.ID)
		return found
	})
}

func isOpenBetween(m *federation.Manifest, from, to time.Time) bool {
	return slices.ContainsFunc(m.Referenda, func(q federation.Referendum) bool {
		return !q.IsTest() && q.Opens.Before(to) && lastClose(&q).After(from)
	})
}

// sharedAddress returns one at which both votes have a replica, if any.
func sharedAddress(m, earlier *federation.Manifest) string {
	taken := map[string]bool{}
	for i := range earlier.Offices {
		for _, replica := range earlier.Offices[i].Replicas {
			taken[replica.Address] = true
		}
	}
	for i := range m.Offices {
		for _, replica := range m.Offices[i].Replicas {
			if taken[replica.Address] {
				return replica.Address
			}
		}
	}
	return ""
}
