package server

import (
	"time"

	"referendum/internal/node/annex"
	"referendum/internal/node/disklog"
	"referendum/internal/node/host"
	"referendum/internal/node/office"
	"referendum/internal/node/replica"
	"referendum/internal/officials/setup"
	"referendum/sig"
)

func openOffice(h host.Host, dir *setup.Directory) (node, error) {
	if dir.Manifest.IsDoor(dir.ID) {
		return annex.Open(h, signerOf(dir), dir.Roll), nil
	}
	config := office.Config{
		Host: h, Manifest: dir.Manifest, ID: dir.ID, Secrets: dir.Secrets, Roll: dir.Roll, Disk: disklog.Dir(dir.DataDir()),
	}
	if t, ok := h.(*turns); ok {
		config.Timed = func(step replica.Step, d time.Duration) { t.entrySteps[step].observe(d) }
		config.Cores = (&coreMeter{now: t.Now, read: t.readSpent}).cores
	}
	n, err := office.Open(config)
	return replicaNode{n}, err
}

// A replicaNode has the state from which to answer an enquiry at once.
type replicaNode struct{ *office.Node }

func (n replicaNode) Enquire(credential sig.PublicKey, reply func(annex.Ballots, error)) {
	reply(n.Brief(credential))
}
