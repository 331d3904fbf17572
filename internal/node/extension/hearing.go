package extension

import (
	"time"

	"referendum/federation"
)

const (
	// hearingTime is how long an office gets to answer. It allows for an election, and for a slow line.
	hearingTime = 5 * time.Second
	// refusalsForDown is how often a replica's link must fail, since the first may be one from before its restart.
	refusalsForDown = 2
	// hearingBreak is the pause between questions, or a keeper's answers, after which the earlier ones count no more.
	hearingBreak = 4 * tellEvery
)

// A hearing is what a parent or a keeper has heard of an office that officials have declared as failed.
type hearing struct {
	manifest *federation.Manifest
	office   int

	asked       spell
	inTouch     spell                        // the answers of any other offices
	doubts      map[federation.ReplicaID]int // how many more failed links show that no answer will come
	keepers     map[int]*spell               // their answers, by office, without the parent
	borneOut    bool                         // one of their replicas has found the office down
	atWorkUntil time.Duration
}

// A spell is the first and the last of some events without a break between them.
type spell struct{ first, last time.Duration }

func (s *spell) isBroken(now time.Duration) bool { return s.last == 0 || now > s.last+hearingBreak }

func (s *spell) hasLasted(now time.Duration) bool {
	return !s.isBroken(now) && now >= s.first+hearingTime
}

func (s *spell) note(now time.Duration) {
	if s.isBroken(now) {
		s.first = now
	}
	s.last = now
}

// noteQuestion begins the hearing, or goes on with it.
func (h *hearing) noteQuestion(now time.Duration) {
	if declared := &h.manifest.Offices[h.office]; h.asked.isBroken(now) {
		h.doubts, h.keepers, h.borneOut = map[federation.ReplicaID]int{}, map[int]*spell{}, false
		h.expect(h.office)
		for _, keeper := range declared.Keepers {
			if keeper != declared.Parent {
				h.keepers[keeper] = new(spell)
				h.expect(keeper)
			}
		}
	}
	h.asked.note(now)
}

func (h *hearing) expect(office int) {
	for i := range h.manifest.Offices[office].Replicas {
		h.doubts[federation.ReplicaID{Office: office, Replica: i}] = refusalsForDown
	}
}

// expectsNoMoreOf reports whether each of an office's replicas has refused its link, or given its last word.
func (h *hearing) expectsNoMoreOf(office int) bool {
	for i := range h.manifest.Offices[office].Replicas {
		if h.doubts[federation.ReplicaID{Office: office, Replica: i}] > 0 {
			return false
		}
	}
	return true
}

// isOver reports whether a parent has waited enough for an objection. Unless it may go on alone, another office must bear it out.
func (h *hearing) isOver(now time.Duration, alone bool) bool {
	allHeard := h.expectsNoMoreOf(h.office)
	if alone || len(h.keepers) == 0 {
		return allHeard || h.asked.hasLasted(now)
	}
	waited := h.inTouch.hasLasted(now)
	for keeper, asking := range h.keepers {
		heard := h.expectsNoMoreOf(keeper)
		allHeard, waited = allHeard && heard, waited && (heard || asking.isBroken(now) || asking.hasLasted(now))
	}
	return allHeard && h.borneOut || waited
}
