package office

import "referendum/federation"

// LinkFailed says whether a link has failed because the other end speaks another version.
func (n *Node) LinkFailed(peer federation.ReplicaID, byVersion bool) {
	if !n.manifest.IsDoor(peer) {
		n.replica.LinkFailed(peer, byVersion)
	}
}
