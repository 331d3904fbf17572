package monitor

import (
	"fmt"
	"slices"
	"time"

	"referendum/api"
	"referendum/federation"
)

// This file tells officials of towns that were interrupted around the voters' deadline.

const considerExtension = "It stays open for those who began by the deadline and keep trying, but not for anybody who gave up or could not begin. " +
	"Find out whether residents can reach it. If they cannot, or could not at the deadline, order “referendum extend” before it closes."

const extendOnceBack = "It is down at the voters' deadline, and takes no order meanwhile. Once it is back, it stays open for a short while, and only for those who keep trying. " +
	"To let the others vote, order “referendum extend” in that time."

// worthAnExtension is the length of an interruption after which some voters are likely to have given up.
const worthAnExtension = 30 * time.Second

// shutting returns what a town's leader says of its doors in a referendum, or nil.
func (o *Office) shutting(referendum string) *api.ShuttingStatus {
	for i := range o.answers {
		if a := &o.answers[i]; a.Err == nil && a.Ready {
			if r := a.Referendum(referendum); r != nil && r.Shutting != nil {
				return r.Shutting
			}
		}
	}
	return nil
}

// judgeShutting names each question in which an extension is worth ordering: the town has had a long
// interruption that began by the voters' deadline, or one that it has yet to make up. Or it has fallen silent.
func (o *Office) judgeShutting(m *federation.Manifest, now time.Time) (problems []string) {
	for _, referendum := range m.Offices[o.Index].Questions() {
		id, h := m.Referenda[referendum].ID, o.Hours[referendum]
		said := o.shutting(id)
		if !h.Heard && !h.Closed && now.After(m.Mixing.LastCallBefore(h.Closes).Add(-time.Minute)) && now.Before(h.Closes.Add(m.Mixing.Overtime)) {
			o.advise(extendOnceBack)
		}
		if said == nil || h.Closed {
			continue
		}
		at := slices.IndexFunc(said.Interruptions, func(i api.Interruption) bool {
			return i.To.Sub(i.From) >= worthAnExtension && (said.Owes || !i.From.After(m.Mixing.LastCallBefore(h.Closes)))
		})
		if at < 0 {
			problems = append(problems, o.judgeSilence(m, referendum, said.LastVoter, now)...)
			continue
		}
		i := said.Interruptions[at]
		o.advise(considerExtension)
		problems = append(problems, fmt.Sprintf("voters in %s may have been unable to reach it for %v, from %s (%.20q)",
			id, i.To.Sub(i.From).Round(time.Second), moment(m, i.From), i.Cause))
	}
	return problems
}

const checkSilence = "Its voters' network may have failed without a sign, and it will then close on time. " +
	"Find out whether residents can reach it. If they cannot, order “referendum extend” before it closes."

// A silence is suspect once it has lasted for suspectSilence, if fewestMissed voters would have come in it at the town's earlier rate.
const suspectSilence, fewestMissed = 2 * time.Minute, 20

// judgeSilence names a town that has heard no voter since some time before the deadline, although many were to be expected.
// The town cannot tell that from a calm evening, but its officials can ask a resident.
//
// For example, 600 have voted in ten hours, and nobody in the last half hour before the deadline. Thirty were to be expected.
func (o *Office) judgeSilence(m *federation.Manifest, referendum int, since, now time.Time) []string {
	q, until := &m.Referenda[referendum], m.Mixing.LastCallBefore(o.Hours[referendum].Closes)
	if now.Before(until) {
		until = now
	}
	if o.status == nil || o.status.Referendum(q.ID) == nil || !since.After(q.Opens) || now.Sub(since) < suspectSilence {
		return nil
	}
	voted := float64(o.status.Referendum(q.ID).TokensIssued)
	expected := min(voted*until.Sub(since).Seconds()/since.Sub(q.Opens).Seconds(), float64(m.Electorate(o.Index, referendum))-voted)
	if expected < fewestMissed {
		return nil
	}
	o.advise(checkSilence)
	return []string{fmt.Sprintf("it has heard no voter in %s since %s, and at its earlier rate about %.0f would have come", q.ID, moment(m, since), expected)}
}
