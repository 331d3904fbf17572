package federation

import (
	"slices"
	"time"
)

// Deadlines say until when voters may come. The polls close later than that, so that all who came in time can be served.
type Deadlines struct {
	// Firm says that last call is the law's deadline. An office that has had no trouble then refuses whoever began after it.
	Firm bool
	// PaperDeadline is the last moment for handing in a paper ballot, or zero if the vote does not say.
	PaperDeadline time.Time
}

// FirmDeadline returns a referendum's planned last call if that is firm, and otherwise zero.
func (m *Manifest) FirmDeadline(referendum int) time.Time {
	if r := &m.Referenda[referendum]; r.Firm {
		return m.Mixing.LastCallBefore(r.Closes)
	}
	return time.Time{}
}

// ClosingFor returns the closing time of the online or the paper polls, if officials give voters until some time. They mean that time
// as the plan did. So if the plan has a deadline of 20:00 and closes at 20:12, an extension until 21:00 closes at 21:12.
func (m *Manifest) ClosingFor(referendum int, paper bool, until time.Time) time.Time {
	switch r := &m.Referenda[referendum]; {
	case paper && !r.PaperDeadline.IsZero():
		return until.Add(r.PaperCloses.Sub(r.PaperDeadline))
	case !paper && r.Firm:
		return until.Add(m.Mixing.LastCall)
	}
	return until
}

// DeadlineBefore returns until when voters may come to online or paper polls that close at some time. For paper it is zero if the vote does not say.
func (m *Manifest) DeadlineBefore(referendum int, paper bool, closes time.Time) time.Time {
	switch r := &m.Referenda[referendum]; {
	case !paper:
		return m.Mixing.LastCallBefore(closes)
	case r.PaperDeadline.IsZero():
		return time.Time{}
	default:
		return closes.Add(r.PaperDeadline.Sub(r.PaperCloses))
	}
}

// LastDeadline returns the last planned moment at which a voter may come, online or on paper.
// Paper polls that outlast the online ones, and have no deadline of their own, count until they close.
func (m *Manifest) LastDeadline(referendum int) time.Time {
	r := &m.Referenda[referendum]
	paper := r.PaperDeadline
	if paper.IsZero() && r.PaperCloses.After(r.Closes) {
		paper = r.PaperCloses
	}
	if online := m.Mixing.LastCallBefore(r.Closes); online.After(paper) {
		return online
	}
	return paper
}

// LastPoll returns when the later of a referendum's two polls, online and paper, is planned to close.
func (r *Referendum) LastPoll() time.Time {
	if r.PaperCloses.After(r.Closes) {
		return r.PaperCloses
	}
	return r.Closes
}

// HasVoters reports whether anybody can vote at or beneath an office.
func (m *Manifest) HasVoters(office int) bool {
	o := &m.Offices[office]
	return o.Electorate+o.Reserve > 0 || slices.ContainsFunc(o.Children, m.HasVoters)
}

// HasAllVoters reports whether an office lies in a referendum's district, and nobody in that district votes anywhere but at or beneath it.
func (m *Manifest) HasAllVoters(office, referendum int) bool {
	district := m.Referenda[referendum].District
	if !m.Covers(district, office) {
		return false
	}
	for o := office; o != district; o = m.Offices[o].Parent {
		if slices.ContainsFunc(m.Offices[m.Offices[o].Parent].Children, func(other int) bool { return other != o && m.HasVoters(other) }) {
			return false
		}
	}
	return true
}
