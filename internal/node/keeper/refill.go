package keeper

import (
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
)

// An office's leader refills a keeper that has lost entries. But the office may be down just then,
// and about to need them. So a keeper that knows of a note without its entries also asks its own peers.

// refillPatience is how long a copy that lacks entries waits for the next piece, at first. The wait doubles up to a minute.
const (
	refillPatience  = 250 * time.Millisecond
	refillDoublings = 8
)

type refill struct {
	watched bool // a timer will look
	moved   bool // the copy has grown since that was set
	tries   int  // since it last grew
	peer    int  // who was asked last
}

func (k *Keeper) watchRefill(c *officeCopy) {
	r := &c.refill
	if r.watched || !c.lacksEntries() {
		return
	}
	r.watched, r.moved = true, false
	k.host.After(refillPatience<<min(r.tries, refillDoublings), func() {
		if !r.moved && c.working == nil && c.lacksEntries() {
			r.tries, r.peer = r.tries+1, r.peer+1
			k.askPeer(c)
		}
		r.watched = false
		k.watchRefill(c)
	})
}

// goOnRefilling follows each batch.
func (k *Keeper) goOnRefilling(c *officeCopy, b *batch, grew bool) {
	if grew {
		c.refill.moved, c.refill.tries = true, 0
	}
	if grew && len(b.refills) > 0 && c.lacksEntries() {
		k.askPeer(c)
	}
	k.watchRefill(c)
}

func (k *Keeper) askPeer(c *officeCopy) {
	replicas := len(k.manifest.Offices[k.id.Office].Replicas)
	peer := federation.ReplicaID{Office: k.id.Office, Replica: (k.id.Replica + 1 + c.refill.peer%(replicas-1)) % replicas}
	k.host.Send(peer, host.KindWitness, Fetch{c.office, c.landmarks}.Encode())
}
