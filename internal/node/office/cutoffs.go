package office

import (
	"slices"
	"time"

	"referendum/federation"
	"referendum/merkle"
)

// cutoffPause is the time between two tries to have a cutoff signed.
const cutoffPause = time.Second

// cutoffs is what a replica needs to say what its office's replaced keys had signed in time.
// Each replica works those out for itself, and signs them until its process knows them with a majority's signatures.
type cutoffs struct {
	successions int
	ofOfficials *federation.Cutoff // as of the last of those in the log, or nil
	ended       []int              // the referenda that a key may have sealed before it went out of force
	retrying    bool
}

// noteSuccession must be called at the very entry, so that all replicas keep the same amendments.
func (n *Node) noteSuccession() {
	c, board := &n.amendments.cutoffs, n.boards.Of(n.id.Office)
	if len(board.Successions) > c.successions {
		c.successions, c.ofOfficials = len(board.Successions), n.manifest.OfficialsCutoff(board, c.ofOfficials)
		n.signCutoffsAfter(0)
	}
}

// noteSealsOfOldKeys is called at each entry that changes one of the office's keys.
func (n *Node) noteSealsOfOldKeys() {
	n.amendments.cutoffs.ended = slices.DeleteFunc(slices.Clone(n.office().Referenda), func(referendum int) bool {
		_, computed := n.SealHash(referendum)
		return !computed && !n.hasClosed(referendum)
	})
}

// lacksSealsCutoff takes a seal that this replica has yet to compute for one that no cutoff keeps.
func (n *Node) lacksSealsCutoff(m *federation.Manifest) bool {
	var seals []merkle.Hash
	for _, referendum := range n.amendments.cutoffs.ended {
		hash, _ := n.SealHash(referendum)
		seals = append(seals, hash)
	}
	return m.NeedsSealsCutoff(n.id.Office, seals...)
}

func (n *Node) signCutoffsAfter(pause time.Duration) {
	if c := &n.amendments.cutoffs; !c.retrying {
		c.retrying = true
		n.host.After(pause, func() {
			c.retrying = false
			n.signCutoffs()
		})
	}
}

func (n *Node) signCutoffs() {
	heard, ofOfficials := n.amendments.heard, n.amendments.cutoffs.ofOfficials
	if ofOfficials != nil && !heard.Knows(ofOfficials.Listed(nil)) {
		n.signCutoff(ofOfficials)
		n.signCutoffsAfter(cutoffPause)
	}
	if n.lacksSealsCutoff(heard) {
		if seals, known := n.sealsSoFar(); known && heard.NeedsSealsCutoff(n.id.Office, seals...) {
			n.signCutoff(n.manifest.SealsCutoff(n.id.Office, seals))
		}
		n.signCutoffsAfter(cutoffPause)
	}
}

// sealsSoFar does not know them while a log is being built, whose seal this replica may have signed before it started.
func (n *Node) sealsSoFar() (seals []merkle.Hash, known bool) {
	if n.municipal != nil && n.municipal.sealing > 0 {
		return nil, false
	}
	for _, referendum := range n.office().Referenda {
		if hash, computed := n.SealHash(referendum); computed {
			seals = append(seals, hash)
		}
	}
	return seals, true
}

func (n *Node) signCutoff(c *federation.Cutoff) {
	heard, key := n.amendments.heard, n.signer.Key()
	if !n.replica.Status().Ready || heard.Replica(n.id).Key != key.Public() {
		return
	}
	n.cosign.Ask(federation.PurposeCutoff, c.Body(), func(signed federation.Statement) {
		if err := heard.Amend(heard.EncodeAmendments(c.Listed(signed.Signatures))); err != nil {
			n.host.Log().Error("cannot say what replaced keys have signed", "error", err)
		}
		n.Amended()
	})
}
