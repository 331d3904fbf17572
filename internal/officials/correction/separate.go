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
	heard := hear(statuses(ctx, earlier, ask, towns))
	if heard.withdrawn && !heard.goesOn {
		return mustReplace(earlier, "was withdrawn. If it is given up for good, stop its replicas")
	}
	for referendum, q := range earlier.Questions() {
		closes := slices.MaxFunc([]time.Time{q.Closes, q.PaperCloses, heard.closes[q.ID]}, time.Time.Compare)
		if !now.Before(closes) {
			continue
		}
		if setup.PutsAgain(m, earlier, referendum) {
			return mustReplace(earlier, fmt.Sprintf("has not closed %s, which this one puts again", q.ID))
		}
		if address := sharedAddress(m, earlier); address != "" && opensBefore(m, closes) {
			return mustReplace(earlier, fmt.Sprintf("still needs the server at %s when this one opens", address))
		}
	}
	return ctx.Err()
}

func mustReplace(earlier *federation.Manifest, why string) error {
	return fmt.Errorf("the vote whose fingerprint starts with %.2x %s.\n%s", earlier.Hash, why, setup.HowToCorrect)
}

// hours are what some towns say of the questions that they have not closed.
type hours struct {
	withdrawn, goesOn bool
	closes            map[string]time.Time // the latest, by id
}

func hear(towns map[int][]api.Status) hours {
	h := hours{closes: map[string]time.Time{}}
	for _, replicas := range towns {
		for _, r := range slices.MaxFunc(replicas, func(a, b api.Status) int { return cmp.Compare(a.Applied, b.Applied) }).Referenda {
			if r.Test || r.Phase != api.Pending && r.Phase != api.Open {
				continue
			}
			if h.withdrawn, h.goesOn = h.withdrawn || r.Withdrawn, h.goesOn || !r.Withdrawn; r.Closes.After(h.closes[r.ID]) {
				h.closes[r.ID] = r.Closes
			}
		}
	}
	return h
}

func sharesPlace(m *federation.Manifest, earlier *federation.Office) bool {
	return slices.ContainsFunc(earlier.Sharers(), func(place federation.Place) bool {
		_, found := m.OfficeOfPlace(place.ID)
		return found
	})
}

func opensBefore(m *federation.Manifest, t time.Time) bool {
	return slices.ContainsFunc(m.Referenda, func(q federation.Referendum) bool { return !q.IsTest() && q.Opens.Before(t) })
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
