package monitor

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"referendum/api"
	"referendum/federation"
	"referendum/internal/timing"
	"referendum/internal/transport"
)

// longWait is how many times the manifest's patience a voter may wait before
// the office is marked, if that is also longer than a batch may take to fill.
const longWait = 3

// A Health is how an office is doing. A higher one is worse.
type Health int

// The degrees of health.
const (
	Well    Health = iota
	Warning        // it works, but something needs looking into
	Down           // it has no ready majority, no leader, no relay or no keys, as far as can be seen
)

func (h Health) String() string { return [...]string{"well", "warning", "down"}[h] }

// An Office is one office's health, with sums over it and all beneath it.
type Office struct {
	Index    int
	ID, Name string
	Health   Health
	Problem  string // why it is not Well
	Sums
	Hours map[int]Hours // of a municipal office, by referendum

	answers []answer    // by replica, and then by added door
	status  *api.Status // of its most advanced ready replica, or nil
	heard   bool        // some replica gave a status
	advice  []string    // what to do about Problem
	lodges  bool        // it is Down only for want of a relay, so its voters lodge their ballots

	untimely bool // its state contradicts the time
}

// Stopped reports whether the office takes no ballot in any way.
func (o *Office) Stopped() bool { return o.Health == Down && !o.lodges }

// Says returns what the office's most advanced ready replica says of a referendum, or nil.
func (o *Office) Says(referendum string) *api.ReferendumStatus {
	return o.status.Referendum(referendum)
}

// Sums add up a part of the federation.
type Sums struct {
	Offices  uint64 `json:"offices"`
	Warnings uint64 `json:"warnings"`
	Down     uint64 `json:"down"`
	Replicas uint64 `json:"replicas"`
	Ready    uint64 `json:"ready"`

	Queue      uint64        `json:"queue"`           // voters waiting for a batch
	Stranded   uint64        `json:"about_to_strand"` // held ballots that are too few for the floor
	OldestWait time.Duration `json:"-"`

	InFlight uint64 `json:"runs_in_flight"`
	Issued   uint64 `json:"runs_issued"`
	Void     uint64 `json:"runs_void"`
}

func (s *Sums) add(t Sums) {
	s.Offices, s.Warnings, s.Down = s.Offices+t.Offices, s.Warnings+t.Warnings, s.Down+t.Down
	s.Replicas, s.Ready = s.Replicas+t.Replicas, s.Ready+t.Ready
	s.Queue, s.OldestWait = s.Queue+t.Queue, max(s.OldestWait, t.OldestWait)
	s.Stranded += t.Stranded
	s.InFlight, s.Issued, s.Void = s.InFlight+t.InFlight, s.Issued+t.Issued, s.Void+t.Void
}

// sum adds to an office all that is beneath it.
func (s *Snapshot) sum(office int) Sums {
	o := &s.offices[office]
	for _, child := range s.Manifest.Offices[office].Children {
		o.add(s.sum(child))
	}
	return o.Sums
}

// judge makes an office out of its replicas' answers, and the judgement before if there is one.
func judge(m *federation.Manifest, office int, answers []answer, before *Office, now time.Time) Office {
	listed := &m.Offices[office]
	o := Office{Index: office, ID: listed.ID, Name: listed.FullName(), answers: answers, Sums: Sums{Offices: 1, Replicas: uint64(len(listed.Replicas))}}
	var problems []string
	led, relayed, keyed, busy := false, false, false, uint64(0)
	for i := range answers {
		a := &answers[i]
		if door := i - len(listed.Replicas); door >= 0 {
			if problem, _ := a.problem(); problem != "" {
				problems = append(problems, fmt.Sprintf("added door %d %s", door, problem))
				o.advise(startDoor)
			}
			continue
		}
		a.noRelayBefore = before != nil && before.answers[i].noRelay()
		a.lacksPeer = a.Peers.Reachable < min(a.Peers.Total, countAnswering(answers[:len(listed.Replicas)])-1)
		a.lackedPeer = before != nil && before.answers[i].lacksPeer
		if problem, advice := a.problem(); problem != "" {
			problems = append(problems, fmt.Sprintf("replica %d %s", i, problem))
			o.advise(advice)
		}
		o.heard = o.heard || a.Err == nil
		if a.busy() {
			busy++
		}
		if a.Err == nil && a.Ready {
			o.hear(&a.Status)
			led, relayed, keyed = led || leads(answers, a.Leader), relayed || !a.cutOffFromRelays(), keyed || a.Keys == nil || a.Keys.Dealer != ""
		}
	}
	// A replica can be replaced only by copying from a majority that still has the log.
	if i := slices.Index(o.advice, startReplica); i >= 0 && o.Ready < uint64(listed.Majority()) {
		o.advice[i] = startOffice
	}
	if listed.Municipal() {
		o.hearHours(m, before)
		problems = slices.Concat(problems, o.judgeLine(m, before), o.judgePools(m, now), o.judgeShutting(m, now))
	}
	if o.awaitedHolders() != nil {
		problems = slices.Insert(problems, 0, "it waits for its holders")
	}
	if o.status != nil && slices.ContainsFunc(o.status.Referenda, func(r api.ReferendumStatus) bool { return r.PaperWithdrawn }) {
		problems = append(problems, "its vote was withdrawn")
	}
	untimely, refuses := o.judgeTime(m)
	if o.untimely = untimely != ""; o.untimely {
		problems = slices.Insert(problems, 0, untimely)
		o.advise(compareClocks)
	}
	switch majority := uint64(listed.Majority()); {
	case refuses:
		o.Health, o.Down = Down, 1
	case o.Ready < majority && o.Ready+busy >= majority: // it may well be serving
		o.Health, o.Warnings = Warning, 1
	case !o.heard && busy == 0 && !slices.Contains(o.advice, useManifest):
		o.Health, o.Down, problems = Down, 1, []string{"no replica answers"}
	case o.Ready < majority:
		o.Health, o.Down = Down, 1
	case !led:
		o.Health, o.Down, problems = Down, 1, slices.Insert(problems, 0, "it has no leader")
		o.advise(joinPeers)
	case listed.Municipal() && !m.TakesVoters() && slices.ContainsFunc(listed.Referenda, func(r int) bool { return now.Before(o.Hours[r].Closes) }):
		o.Health, o.Down, problems = Down, 1, slices.Insert(problems, 0, "its manifest is of an earlier release, and takes no voters")
		o.advise(freezeAnew)
	case slices.ContainsFunc(o.status.Referenda, func(r api.ReferendumStatus) bool { return r.Withdrawn }):
		o.Health, o.Down, problems = Down, 1, []string{"its vote is withdrawn, and takes no voters"}
		o.advice = []string{correctVote}
	case !keyed:
		o.Health, o.Down, problems = Down, 1, slices.Insert(problems, 0, "it has no keys for its ballots yet")
		o.advise(reachHolders)
	case !relayed:
		o.Health, o.Down, o.lodges = Down, 1, m.HasPools()
	case len(problems) > 0:
		o.Health, o.Warnings = Warning, 1
	}
	o.Problem = strings.Join(problems, "; ")
	return o
}

// Heard reports whether any replica gave its status.
func (o *Office) Heard() bool { return o.heard }

// leads reports whether a replica that is named as the leader does not itself say that it cannot work.
func leads(answers []answer, leader int) bool {
	return leader >= 0 && (leader >= len(answers) || answers[leader].Err != nil || answers[leader].Ready)
}

// judgeLine returns what is wrong with a municipal office's line of voters.
// A voter without company lodges, so no long wait is in order.
func (o *Office) judgeLine(m *federation.Manifest, before *Office) (problems []string) {
	if o.OldestWait < max(longWait*m.Mixing.Patience, timing.LongWait) {
		return nil
	}
	if o.InFlight > 0 || before != nil && o.Void > before.Void {
		o.advise(lookAtRuns)
	} else {
		o.advise(lookAtLine)
	}
	return []string{fmt.Sprintf("a voter has waited %v in a queue of %d", o.OldestWait, o.Queue)}
}

// hear takes the highest of each figure. The replicas share one log, so adding
// them would count each run three times, and only the leader has a queue.
func (o *Office) hear(s *api.Status) {
	if o.Ready++; o.status == nil || s.Applied > o.status.Applied {
		o.status = s
	}
	o.Queue, o.InFlight = max(o.Queue, uint64(max(s.Queue.Length, 0))), max(o.InFlight, uint64(max(s.Runs.InFlight, 0)))
	o.OldestWait = max(o.OldestWait, (time.Duration(s.Queue.OldestWaitMS) * time.Millisecond).Round(100*time.Millisecond))
	o.Issued, o.Void = max(o.Issued, s.Runs.Issued), max(o.Void, s.Runs.Void)
}

// problem quotes what a replica says, since it may go to a terminal.
func (a *answer) problem() (problem, advice string) {
	switch ahead, behind := a.Skew(); {
	case errors.Is(a.Err, api.ErrOtherVote):
		return "runs another vote", useManifest
	case errors.Is(a.Err, transport.ErrWrongKey):
		return "has another key than the manifest's", useManifest
	case a.busy():
		return "is too busy to say how it is", awaitAnswer
	case a.Err != nil:
		return "does not answer", startReplica
	case a.Alarm != "" && a.Ready:
		return fmt.Sprintf("raises an alarm: %.500q", a.Alarm), fmt.Sprintf("Its alarm says %.500q.", a.Alarm)
	case a.Alarm != "":
		return fmt.Sprintf("is not ready: %.500q, and raises an alarm: %.500q", a.Waiting, a.Alarm), fmt.Sprintf("Its alarm says %.500q.", a.Alarm)
	case !a.Ready:
		return fmt.Sprintf("is not ready: %.500q", a.Waiting), readReplica
	case ahead > api.MaxSkew:
		return fmt.Sprintf("has a clock %v ahead", ahead.Round(time.Second)), setClock
	case behind > api.MaxSkew:
		return fmt.Sprintf("has a clock %v behind", behind.Round(time.Second)), setClock
	case a.cutOffFromRelays():
		return "reaches no relay", openToRelays
	case a.lacksPeer && a.lackedPeer:
		return "cannot reach a peer that is running", mendPeers
	}
	return "", ""
}

func countAnswering(answers []answer) (n int) {
	for i := range answers {
		if answers[i].Err == nil {
			n++
		}
	}
	return n
}

// busy reports whether the replica, or a proxy before it, answered with 429 or 503. That is not silence.
func (a *answer) busy() bool {
	return errors.Is(a.Err, api.ErrBusy) || errors.Is(a.Err, api.ErrNotReady)
}

func (a *answer) cutOffFromRelays() bool { return a.noRelay() && a.noRelayBefore }

func (a *answer) noRelay() bool { return a.Relays.Total > 0 && a.Relays.Reachable == 0 }
