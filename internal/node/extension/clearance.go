package extension

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/record"
	"referendum/wire"
)

// clearanceMark is the first byte of an entry that has a [Clearance] in front of it.
const clearanceMark = 0x8f

// A Clearance is the signed answers on which a leader logs an extension or a failure. It travels
// with that entry, so that no follower has to take the leader's word that the holders were asked.
type Clearance []federation.Statement

// Attach returns an entry with the clearance in front of it.
func (c Clearance) Attach(entry []byte) []byte {
	appendStatement := func(b []byte, s federation.Statement) []byte { return s.Append(b) }
	return append(wire.AppendList([]byte{clearanceMark}, c, appendStatement), entry...)
}

// HasClearance reports whether [Clearance.Attach] may have made an entry.
func HasClearance(entry []byte) bool { return len(entry) > 0 && entry[0] == clearanceMark }

// Detach undoes [Clearance.Attach]. It checks no signature.
func Detach(cleared []byte) (_ Clearance, entry []byte, _ error) {
	const leastStatementBytes = 9
	r := wire.NewReader(cleared)
	r.Version(clearanceMark)
	c := wire.ReadList(r, len(cleared)/leastStatementBytes, federation.ReadStatement)
	return c, r.Rest(), r.Err()
}

// AllowsExtension reports whether enough offices have logged a town's intent or appeal in time.
func (c Clearance) AllowsExtension(m *federation.Manifest, town int, e *record.Extension) bool {
	a, s := c.answers(m), subject{town, e.Referendum}
	return m.Offices[town].Holds(e.Referendum) && allows(m, s, func(office int, is standing) bool { return a.have(office, loggedAnswer(s, e.Closes, is)) })
}

// AllowsFailure reports whether no town at or beneath a declaration's office can be serving an extension.
func (c Clearance) AllowsFailure(m *federation.Manifest, d *record.Declaration) bool {
	a := c.answers(m)
	return !slices.ContainsFunc(townsOf(m, d), func(town int) bool {
		ended := endedAnswer(subject{town, d.Referendum})
		return !a.have(town, ended) && !a.haveMostRecorders(town, ended)
	})
}

// NeedsClearanceUntil returns the time from which no extension can be running, so that a failure may be logged without asking.
func NeedsClearanceUntil(m *federation.Manifest, d *record.Declaration) time.Time {
	if !m.TakesVoters() {
		return time.Time{}
	}
	return record.LastExtension(m, d.Referendum)
}

// answers are those of a clearance that a majority has truly signed.
type answers struct {
	manifest *federation.Manifest
	signed   map[answer]bool
}

type answer struct {
	office int
	body   string
}

func (c Clearance) answers(m *federation.Manifest) answers {
	a := answers{m, map[answer]bool{}}
	for _, s := range c {
		key := answer{s.Office, string(s.Body)}
		if a.signed[key] || m.CheckMajority(purposeAnswer, s, nil) != nil {
			// No honest leader made this, so the rest is not worth checking.
			return answers{manifest: m}
		}
		a.signed[key] = true
	}
	return a
}

func (a answers) have(office int, body []byte) bool { return a.signed[answer{office, string(body)}] }

func (a answers) haveMostRecorders(town int, body []byte) bool {
	holders := slices.DeleteFunc(slices.Clone(a.manifest.Recorders(town)), func(holder int) bool { return !a.have(holder, body) })
	return a.manifest.MostRecorders(town, holders)
}

// statements returns what the majorities of some offices have signed. It leaves out an office without one.
func (v voices) statements(m *federation.Manifest, offices []int, body []byte) (c Clearance) {
	for _, office := range offices {
		if signatures := v.majority(m, office); signatures != nil {
			c = append(c, federation.Statement{Office: office, Body: body, Signatures: signatures})
		}
	}
	return c
}
