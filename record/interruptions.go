package record

import (
	"fmt"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/shutting"
	"referendum/internal/timing"
	"referendum/wire"
)

// An Interruption is a span in which a town cannot show that voters could reach it.
// Its times are by the town's own clocks, to the millisecond.
type Interruption struct {
	Cause    shutting.Cause
	From, To time.Time
}

// An Evening is what a town says of the time from a minute before last call until its close.
// Seals have it since version 5. That it is complete is the town's word.
type Evening struct {
	// Interruptions are those that reached into that time, in the order of their beginnings.
	Interruptions []Interruption
	// LastVoter is when the town last heard a voter, to the second. It is zero if it heard none in that time.
	LastVoter time.Time
}

// Append appends the form in which a town's log has e.
func (e Evening) Append(b []byte) []byte {
	instant := func(b []byte, t time.Time) []byte { return wire.AppendU64(b, uint64(max(t.UnixMilli(), 0))) }
	return wire.AppendList(instant(b, e.LastVoter), e.Interruptions, func(b []byte, i Interruption) []byte {
		return instant(instant(wire.AppendU8(b, int(i.Cause)), i.From), i.To)
	})
}

// ReadEvening reads what Append made. The caller must see whether it [Evening.IsValid].
func ReadEvening(r *wire.Reader) (e Evening) {
	instant := func() time.Time { return time.UnixMilli(int64(r.U64())).UTC() }
	if at := instant(); at.UnixMilli() != 0 {
		e.LastVoter = at
	}
	for range r.Count(shutting.MaxListed) {
		e.Interruptions = append(e.Interruptions, Interruption{shutting.Cause(r.U8()), instant(), instant()})
	}
	return e
}

// IsValid reports whether a seal can say e.
func (e Evening) IsValid() bool {
	isTime := func(t time.Time) bool { return t.UnixMilli() >= 0 && t.Year() <= 9999 }
	isWrong := func(i Interruption) bool {
		return int(i.Cause) >= len(shutting.Causes) || !isTime(i.From) || !isTime(i.To) || i.To.Before(i.From)
	}
	inOrder := slices.IsSortedFunc(e.Interruptions, func(a, b Interruption) int { return a.From.Compare(b.From) })
	return inOrder && len(e.Interruptions) <= shutting.MaxListed && !slices.ContainsFunc(e.Interruptions, isWrong) &&
		(e.LastVoter.IsZero() || isTime(e.LastVoter))
}

// IsZero reports whether e says nothing.
func (e Evening) IsZero() bool { return len(e.Interruptions) == 0 && e.LastVoter.IsZero() }

// Recall gives the seal what the town says of its evening, if the manifest's seals have room for that.
func (b *Box) Recall(e Evening) {
	if b.manifest.Version >= federation.LineageVersion {
		e.LastVoter = e.LastVoter.Truncate(time.Second)
		b.seal.Evening = e
	}
}

const milliseconds = "2006-01-02T15:04:05.000Z"

func (e Evening) appendText(text []byte) []byte {
	if !e.LastVoter.IsZero() {
		text = fmt.Appendf(text, "last-voter %s\n", e.LastVoter.UTC().Format(time.RFC3339))
	}
	for _, i := range e.Interruptions {
		text = fmt.Appendf(text, "interrupted %s %s %s\n", i.Cause, i.From.UTC().Format(milliseconds), i.To.UTC().Format(milliseconds))
	}
	return text
}

func (p *textParser) interruption() Interruption {
	cause := slices.Index(shutting.Causes, p.word())
	if cause < 0 {
		p.fail("unknown cause of an interruption")
	}
	return Interruption{shutting.Cause(max(cause, 0)), p.time().UTC(), p.time().UTC()}
}

// checkEvening makes sure that only a town that says when it closed tells of its evening.
func (s *Seal) checkEvening(m *federation.Manifest) error {
	switch {
	case s.Evening.IsZero():
	case m.Version < federation.LineageVersion || s.Closed.IsZero():
		return inconsistent("interruptions or a last voter, where there is no close that could have them")
	case !s.Evening.IsValid():
		return inconsistent("the interruptions are too many, out of order, or end before they begin")
	}
	return nil
}

// ShuttingRule returns the rule by which a town shuts its doors.
func ShuttingRule(m *federation.Manifest, office timing.Office) shutting.Rule {
	return shutting.Rule{Office: office, Closes: m.Mixing.LastCall, Lenient: m.Version < federation.LineageVersion}
}

// Since returns the interruptions with their times counted from a last call.
func (e Evening) Since(lastCall time.Time) (list shutting.List) {
	const most = 100 * 24 * time.Hour // so that no sum overflows
	since := func(t time.Time) time.Duration { return min(max(t.Sub(lastCall), -most), most) }
	for _, i := range e.Interruptions {
		list = append(list, shutting.Interruption{Cause: i.Cause, From: since(i.From), To: since(i.To)})
	}
	return list
}

// CheckShutting makes sure that a town closed no earlier than its own list of interruptions let it, and that its seal has a mark
// if one of them was not made up by then. Its log gives the closing time, and the number of entitled voters.
func (s *Seal) CheckShutting(m *federation.Manifest, office timing.Office, closes time.Time, entitled uint64) error {
	if m.Version < federation.LineageVersion || s.Closed.IsZero() {
		return nil
	}
	lastCall, closedBy := m.Mixing.LastCallBefore(closes), s.Closed.Add(time.Second) // the seal has that time to the second
	verdict := ShuttingRule(m, office).Judge(s.Evening.Since(lastCall))
	earliest := lastCall.Add(min(verdict.Shuts, m.Mixing.LastCall+m.Mixing.Overtime))
	endsLater := func(i Interruption) bool { return !i.To.Before(closedBy) }
	switch {
	case !s.Evening.LastVoter.Before(closedBy) || slices.ContainsFunc(s.Evening.Interruptions, endsLater):
		return inconsistent("the seal tells of a voter or an interruption after its close")
	case !closedBy.After(earliest):
		return inconsistent("the office closed at %s, but had to stay open until %s", s.Closed.Format(time.RFC3339), earliest.UTC().Format(time.RFC3339))
	case !closedBy.After(lastCall.Add(verdict.MadeUp)) && s.Absent(entitled) > 0 && !s.IsMarked():
		return inconsistent("the office closed before voters could be back from an interruption, and its seal does not say so")
	}
	return nil
}
