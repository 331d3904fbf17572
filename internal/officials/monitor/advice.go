package monitor

import (
	"slices"

	"referendum/federation"
	"referendum/internal/base/figure"
)

// What the officials can do about each problem. docs/guides has the steps.
const (
	startReplica = "Start each silent replica, or mend its network. If its machine is lost, replace it with “referendum init --replace”."
	startOffice  = "Start its replicas, or mend its network or its power. Keep their disks as they are. " +
		"If its machines are lost, “referendum rebuild” sets it up again, and it fetches its saved ballots from its keepers."
	deliverSeal = "It has sealed, but the office above is not known to have the seal. The total waits until it is back."
	startDoor   = "Start each added door that is silent, or mend its network. Until then its voters go to the others, which must bear that load."
	freezeAnew  = "Nobody can vote under this manifest. Let it close with the ballots that it has, or set the vote up again. An earlier release cannot open these disks any more."
	correctVote = "Keep its replicas running until the corrected rolls are imported, and then start the new vote."
	reachParent = "It has sealed, and the office above does not have the seal. See that their replicas can reach each other."
	reportClose = "It has closed, and the office above has not heard that, so no count of the district can be published. See that their replicas can reach each other."
	readReplica = "The replica says what it waits for. One that is fetching or copying its log needs only time, as long as its count of entries grows. " +
		"If anything else does not pass within a minute, see to the cause that it names."
	awaitAnswer  = "A busy replica may still be serving voters. If it stays too busy to answer, look at its load and at any proxy before it."
	reachHolders = "Nobody can vote there until two of the offices that hold its keys have answered. “referendum check” names them."
	fillPool     = "Held ballots count only once there are a floor of them. Ask more residents to vote online, or give them longer with “referendum extend”. " +
		"A voter whose ballot is held can still vote on paper, after “referendum cancel”."
	callToPaper = "Tell the residents there that their online ballots cannot be counted, and that a paper ballot takes the place of each."
	extendPaper = " If they need longer to vote on paper, run “referendum extend --paper” before the paper polls close, since nothing reopens after that. " +
		"No count is out until then."
	useManifest  = "Give the monitor the manifest of the vote that is running, or start the replica from this vote's directory."
	setClock     = "Set the clock of that machine, or of this one, from a time server."
	openToRelays = "See that the office can reach its relays, which are replicas of other offices, and that those are running."
	joinPeers    = "See that the office's replicas can reach each other. They then elect a leader within seconds."
	mendPeers    = "See that each of the office's replicas can reach every other. Until then it may stop if its leader does."
	lookAtLine   = "No run is under way, and voters without company should have lodged by now. Read the leader's log for the cause, and look at its load and its disk."
	lookAtRuns   = "Enough voters are in line, but their runs do not finish. Read the leader's log for the cause."
	waitOrFail   = "Its count is added by itself once it is back or rebuilt. Only if it will never come back should two officials of the office above run " +
		"“referendum declare-failed”, which leaves its ballots out for good."
	awaitHolders = "It counts by itself once two of its holders are back, or four of its recorders if it has six. One whose machines are lost comes back with “referendum rebuild”. " +
		"Only if that cannot be done, use “referendum recover”. Do not record the office as failed."
	holdsKeys     = "Another office cannot count without it, as it holds that office's keys or records its count. Start it, even if it has sealed or is recorded as failed."
	keepForChecks = "No total waits for it. Keep its replicas running until voters have checked their receipts and an archive is made."
)

// A Step is something to do, and the offices that need it.
type Step struct {
	Do  string
	For figure.List[*Office]
}

// steps gives each piece of advice once, in the order of the offices.
func steps(troubled []*Office) (all []Step) {
	var order []string
	offices := make(map[string][]*Office)
	for _, o := range troubled {
		for _, do := range o.advice {
			if offices[do] == nil {
				order = append(order, do)
			}
			offices[do] = append(offices[do], o)
		}
	}
	for _, do := range order {
		all = append(all, Step{do, figure.FirstOf(offices[do])})
	}
	return all
}

// adviseAfterClose fits an office's advice to how its referenda have ended.
func (s *Snapshot) adviseAfterClose(o *Office) {
	listed := &s.Manifest.Offices[o.Index]
	inAll := func(is func(part) bool) bool {
		return len(listed.Questions()) > 0 && !slices.ContainsFunc(listed.Questions(), func(referendum int) bool { return !is(part{referendum, o.Index}) })
	}
	awaited := func(referendum int) bool {
		q := &s.Manifest.Referenda[referendum]
		return s.At.After(q.LastPoll()) && !slices.ContainsFunc(s.under(o.Index), func(below *Office) bool { return s.At.Before(below.Hours[referendum].LastPoll()) }) &&
			q.District != o.Index && !s.settled(part{referendum, o.Index})
	}
	switch {
	case o.awaitedHolders() != nil:
		o.advice = []string{awaitHolders}
	case o.Health != Down && slices.ContainsFunc(listed.Questions(), func(referendum int) bool { return s.undelivered(part{referendum, o.Index}) }):
		o.advise(reachParent)
		if o.Health == Well {
			o.Health, o.Warnings, o.Problem = Warning, 1, "its seal has not reached its parent"
		}
	case o.Health != Down && slices.ContainsFunc(listed.Questions(), func(referendum int) bool { return s.unheard(part{referendum, o.Index}) }):
		o.advise(reportClose)
		if o.Health == Well {
			o.Health, o.Warnings, o.Problem = Warning, 1, "its parent has not heard that it has closed"
		}
	case s.awaitedAsHolder(o):
		o.advise(holdsKeys)
	case inAll(func(p part) bool { return s.ends[p].failed }):
		o.advice = nil
	case o.Health != Down || slices.Contains(o.advice, useManifest):
	case inAll(s.delivered):
		o.advice = []string{keepForChecks}
	case inAll(s.settled):
		o.advise(deliverSeal)
	case o.Stopped() && slices.ContainsFunc(listed.Questions(), awaited):
		o.advise(waitOrFail)
	}
}

func (o *Office) awaitedHolders() (ids []string) {
	if o.status != nil {
		for _, r := range o.status.Referenda {
			if !r.Test {
				ids = append(ids, r.Holders...)
			}
		}
	}
	return ids
}

func (s *Snapshot) awaitedAsHolder(o *Office) bool {
	return slices.ContainsFunc(s.Manifest.KeptBy(federation.ReplicaID{Office: o.Index}), func(held int) bool {
		return slices.Contains(s.offices[held].awaitedHolders(), o.ID)
	})
}

func (o *Office) advise(do string) {
	if !slices.Contains(o.advice, do) {
		o.advice = append(o.advice, do)
	}
}
