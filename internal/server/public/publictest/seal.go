package publictest

import (
	"referendum/federation"
	"referendum/record"
	"referendum/record/recordtest"
)

// Checkpoint returns the checkpoint of a municipal seal, signed by all replicas.
func (n *Network) Checkpoint(seal *record.Seal) []byte {
	var signatures []federation.ReplicaSignature
	for i, secrets := range n.Secrets[seal.Office] {
		signature := record.SignCheckpoint(&secrets.Key, seal.CheckpointText(n.Manifest))
		signatures = append(signatures, federation.ReplicaSignature{Replica: i, Signature: signature})
	}
	checkpoint, err := seal.Checkpoint(n.Manifest, signatures)
	n.check(err)
	return checkpoint
}

// SealLog has a municipal office publish a log, and returns its seal.
func (n *Network) SealLog(log *record.SealedLog) *record.SignedSeal {
	counted, opening := log.Seal(), (*record.Opening)(nil)
	if log.Sum() != nil {
		opening = recordtest.Opening(n.Federation, recordtest.Closing(log))
		counted = opening.Count(counted)
	}
	seal := recordtest.Sign(n.Federation, counted)
	split := record.SplitAtStart(n.Manifest, seal.Office, seal.Referendum, n.Rolls[seal.Office])
	n.publish(&Published{Seal: seal, Checkpoint: n.Checkpoint(seal.Seal), Log: log, Opening: opening, Split: split})
	return seal
}

// SealParent has a parent publish the total of what its children have published,
// and returns its seal. It records each child that has no seal as failed, and has heard of some towns' withdrawals.
func (n *Network) SealParent(office, referendum int, withdrawn ...int) *record.SignedSeal {
	var fillings []record.Filling
	for _, child := range n.Manifest.Offices[office].Children {
		filling := record.Filling{Seal: n.Offices[child].Referenda[referendum].Seal}
		if filling.Empty() {
			filling = recordtest.Failed(n.Federation, referendum, child, "flooded")
		}
		fillings = append(fillings, filling)
	}
	combined, err := record.Combine(n.Manifest, referendum, office, fillings, withdrawn...)
	n.check(err)
	seal := recordtest.Sign(n.Federation, combined)
	n.publish(&Published{Seal: seal, Fillings: fillings})
	return seal
}

func (n *Network) publish(p *Published) {
	office := n.Offices[p.Seal.Office]
	office.Change(func() {
		office.Referenda[p.Seal.Referendum] = p
		for _, notify := range office.listeners {
			notify()
		}
	})
}
