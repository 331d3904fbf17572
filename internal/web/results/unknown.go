package results

import (
	"errors"
	"fmt"
	"slices"
)

// What could not be read is never taken to be empty, nor what was last read to be the latest. Every form of a
// result goes by this file: it states no outcome on returns that are unread, and says what is unknown, or else fails.

// returnsUnread stands in place of a ground, or of a group's outcome.
const returnsUnread = "returns_unread"

// ReturnsUnread reports whether a majority of the district has not just shown its book. No seal can stand in
// for that, since a town can return ballots for which nobody was registered.
func (r *Result) ReturnsUnread() bool { return r.Returns != nil && r.Returns.Unread }

// outcomeUnread reports whether the outcome of a sealed result depends on returns that are unread.
func (r *Result) outcomeUnread() bool { return r.ReturnsUnread() && !r.Seal.WithdrawnEverywhere(r.m) }

// Certified reports whether the figures are known to be those of the last certificate.
func (r *Result) Certified() bool { return r.canvass.Certified && !r.ReturnsUnread() }

// CheckKnown returns an error if the figures of a result's own office could not be read.
func CheckKnown(all ...*Result) error {
	for _, r := range all {
		if o := r.Office; o.State == Unknown {
			problem := o.ID + ": " + r.Note(o)
			if o.Cause == OtherVote || o.Cause == OtherKeys {
				problem += ". Give the archive of this vote with --archive"
			}
			return errors.New(problem)
		}
	}
	for _, r := range all {
		if r.ReturnsUnread() || r.Group != nil && r.Group.Adopted == returnsUnread {
			return fmt.Errorf("the result may lack returns of %s, since %s could not be read", r.Referendum.ID, r.Referendum.District)
		}
	}
	return nil
}

// CheckKnownBeneath is [CheckKnown] for a form that cannot tell an office which has not counted from one that
// could not be asked. An office that a failure leaves out has no figures to give.
func CheckKnownBeneath(all ...*Result) error {
	all = slices.DeleteFunc(slices.Clone(all), func(r *Result) bool { return r.isLostDistrict(all) })
	for _, r := range all {
		if unread := r.unreadAreas(); len(unread) > 0 {
			return fmt.Errorf("the result may lack figures of %s. %s: %s", r.Referendum.ID, unread[0].ID, r.Note(unread[0]))
		}
	}
	return CheckKnown(all...)
}

// unreadAreas returns those of a result that count toward its total, and whose figures are not known.
func (r *Result) unreadAreas() []Area {
	return slices.DeleteFunc(slices.Concat([]Area{r.Office}, r.Beneath), func(a Area) bool {
		unread := a.State == Unknown || a.Count != nil && a.Count.WithdrawnUnknown
		return !unread || a.lost || r.Failure != nil
	})
}

// isLostDistrict reports whether a result is that of a silent district which another result has as failed.
// Nobody can record that in its own question.
func (r *Result) isLostDistrict(others []*Result) bool {
	return r.Office.ID == r.Referendum.District && (r.Office.Cause == NoReply || r.Office.Cause == NotArchived) && slices.ContainsFunc(others, func(other *Result) bool {
		return slices.ContainsFunc(other.Beneath, func(a Area) bool { return a.ID == r.Office.ID && (a.declared || a.lost) })
	})
}
