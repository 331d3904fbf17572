package monitor

import (
	"fmt"
	"strings"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/base/figure"
	"referendum/record"
)

const compareClocks = "Compare this machine's clock, the office's and its keepers' with a time server. A close cannot be taken back, " +
	"so if the office did close early, tell its officials at once: its residents can still vote on paper."

// judgeTime returns how the state of an office contradicts this machine's time, or "". It also
// reports whether that keeps voters out. The time is that of each answer, so a slow round raises no alarm.
func (o *Office) judgeTime(m *federation.Manifest) (problem string, refuses bool) {
	listed := &m.Offices[o.Index]
	for i := range listed.Replicas {
		a := &o.answers[i]
		if a.Err != nil {
			continue
		}
		ahead, behind := a.Skew()
		earliest, latest := a.Clock.Add(behind-api.MaxSkew), a.Clock.Add(api.MaxSkew-ahead)
		for _, referendum := range listed.Questions() {
			q := &m.Referenda[referendum]
			said := a.Referendum(q.ID)
			if said == nil {
				continue
			}
			closes := q.Closes
			if listed.Municipal() && said.Closes.After(closes) {
				closes = said.Closes
			}
			// A replica that is not ready may not know the time, but a close or a seal is in its log.
			isOver := said.Phase == api.Sealed || said.Phase == api.Closed && (a.Ready || listed.Municipal())
			switch {
			case isOver && latest.Before(closes):
				return fmt.Sprintf("it has closed %s %v before the closing time", q.ID, closes.Sub(latest).Round(time.Second)+api.MaxSkew), listed.Municipal()
			case !a.Ready:
			case (said.Phase == api.Open || said.TokensIssued > 0) && latest.Before(q.Opens):
				return fmt.Sprintf("it has opened %s %v before the opening time", q.ID, q.Opens.Sub(latest).Round(time.Second)+api.MaxSkew), false
			case said.Phase == api.Pending && earliest.After(q.Opens):
				return fmt.Sprintf("it has not opened %s, although the opening time has passed", q.ID), listed.Municipal()
			case said.Phase == api.Open && listed.Municipal() && earliest.After(record.SealDue(m, o.Hours[referendum].Closes)):
				return fmt.Sprintf("it has not closed %s, although the hard stop has passed", q.ID), false
			}
		}
	}
	return "", false
}

// warnOfUntimely raises the alarm for the offices whose state contradicts the time.
func (v *Verdict) warnOfUntimely(all []*Office) {
	var names []string
	for _, o := range all {
		if o.untimely {
			names = append(names, o.Name)
		}
	}
	if len(names) == 0 {
		return
	}
	const shown = 5
	if more := len(names) - shown; more > 0 {
		names = append(names[:shown], figure.Count(uint64(more))+" more")
	}
	v.warn("These offices have opened or closed at the wrong time, unless this machine's clock is wrong: %s", strings.Join(names, ", "))
}
