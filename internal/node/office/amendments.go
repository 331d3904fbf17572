package office

import (
	"slices"

	"referendum/federation"
	"referendum/internal/node/proposer"
	"referendum/internal/node/replica"
)

// amendmentsMark is the first byte of an entry with a list of amendments. The entry is its own effect.
const amendmentsMark = 45

// An amendmentLog puts the amendments that a process has heard of into its office's log.
//
// Replicas hear of an amendment at different times, and a liar could keep it from one. If each judged entries by what it
// had heard, one would find a signature true and another false, and their states would part. So the state machines have
// a manifest of their own, which learns only from the log. A new key counts at an office from that entry on.
type amendmentLog struct {
	heard   *federation.Manifest
	logged  *federation.Manifest
	backlog proposer.Backlog[struct{}] // has at most one entry, and only at the leader
	applied func()

	cutoffs cutoffs
	inForce []federation.Replica // of this office, as of the last entry; nil before the first

	leading    bool
	examined   uint64 // the highest index of an entry whose checks have begun
	staleUntil uint64 // the entries up to here may have been checked before the last amendment
}

// Judge implements replica.Machine.
func (l *amendmentLog) Judge(e replica.Entry) []byte { return e.Data }

// Apply implements replica.Machine.
func (l *amendmentLog) Apply(_ replica.Entry, effect []byte) {
	before := len(l.logged.Amendments())
	// What is false in the list changes nothing, at every replica alike.
	_, _ = l.heard.Amend(effect[1:]), l.logged.Amend(effect[1:])
	if len(l.logged.Amendments()) > before {
		l.staleUntil = l.examined
		l.applied()
	}
}

// Changed implements replica.Machine.
func (l *amendmentLog) Changed(status replica.Status) {
	l.leading = status.Leading
	l.backlog.Settle(struct{}{})
	l.backlog.Changed(status)
	l.catchUp()
}

// catchUp has a leader propose the amendments that the log lacks.
func (l *amendmentLog) catchUp() {
	l.backlog.Settle(struct{}{})
	if !l.leading || l.heard.AmendmentsDigest() == l.logged.AmendmentsDigest() {
		return
	}
	lacking := slices.DeleteFunc(slices.Clone(l.heard.Amendments()), l.logged.Knows)
	if len(lacking) > 0 {
		l.backlog.Offer(struct{}{}, append([]byte{amendmentsMark}, l.heard.EncodeAmendments(lacking...)...))
	}
}

// Amended says that the manifest with which the node was opened has learned an amendment.
func (n *Node) Amended() { n.amendments.catchUp() }

// amendmentApplied has the office sign anew what it still has to deliver, since others refuse that under a replaced key.
// It goes by the keys in force, which a cutoff can change as well as an amendment.
func (n *Node) amendmentApplied() {
	l := n.amendments
	if l.inForce == nil {
		l.inForce = slices.Clone(n.office().Replicas)
	}
	for i, was := range l.inForce {
		if l.inForce[i] = n.manifest.Replica(federation.ReplicaID{Office: n.id.Office, Replica: i}); l.inForce[i] != was {
			n.keyReplaced(i)
		}
	}
	if n.lacksSealsCutoff(n.manifest) {
		n.signCutoffsAfter(0)
	}
}

func (n *Node) keyReplaced(server int) {
	n.cosign.KeyReplaced(server)
	n.noteSealsOfOldKeys()
	if n.municipal != nil {
		n.municipal.mixer.SignAnew()
	}
}
