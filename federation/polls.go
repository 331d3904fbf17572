package federation

import (
	"slices"
	"time"
)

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
