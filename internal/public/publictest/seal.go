package publictest

import (
	"referendum/federation"
	"referendum/record"
)

// Sign has a majority of a seal's office sign it.
func (n *Network) Sign(seal *record.Seal) *record.SignedSeal {
	signed, err := record.TrustSeal(n.Manifest, n.Majority(seal.Office, record.PurposeSeal, seal.Text(n.Manifest)))
	n.check(err)
	return signed
}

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
	seal := n.Sign(log.Seal())
	n.publish(&Published{Seal: seal, Checkpoint: n.Checkpoint(seal.Seal), Log: log})
	return seal
}

// SealParent has a parent publish the total of what its children have published,
// and returns its seal. It records each child that has no seal as failed.
func (n *Network) SealParent(office, referendum int) *record.SignedSeal {
	var fillings []record.Filling
	for _, child := range n.Manifest.Offices[office].Children {
		filling := record.Filling{Seal: n.Offices[child].Referenda[referendum].Seal}
		if filling.Empty() {
			filling.Declaration = n.Declaration(child, referendum)
		}
		fillings = append(fillings, filling)
	}
	combined, err := record.Combine(n.Manifest, referendum, office, fillings)
	n.check(err)
	seal := n.Sign(combined)
	n.publish(&Published{Seal: seal, Fillings: fillings})
	return seal
}

// Declaration returns a complete declaration that an office has failed.
func (n *Network) Declaration(office, referendum int) *record.Declaration {
	d, err := record.NewDeclaration(n.Manifest, referendum, office, "flooded")
	n.check(err)
	for _, key := range n.Officials[n.Manifest.Offices[office].Parent][:federation.OfficialsQuorum] {
		n.check(d.Sign(n.Manifest, &key))
	}
	return d
}

func (n *Network) publish(p *Published) {
	office := n.Offices[p.Seal.Office]
	office.Lock()
	defer office.Unlock()
	office.Referenda[p.Seal.Referendum] = p
	for _, notify := range office.listeners {
		notify()
	}
}
