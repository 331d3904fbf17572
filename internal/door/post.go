package door

import (
	"slices"
	"time"

	"referendum/protocol"
	"referendum/sig"
)

// A busy door lets its notes to the leader wait a moment for each other. Its
// joins are then checked in one batch, and many notes share a message, a system
// call and a turn of the leader.
const (
	// postEvery is how often a busy door posts, and so the longest that a note waits.
	postEvery = 5 * time.Millisecond
	// postBurst is how many notes a door that was quiet posts one by one. All of
	// a small office's run fits in it.
	postBurst = 400
	// maxHeld is the most notes that wait.
	maxHeld = 256
)

// A letter is a note that waits to be posted.
type letter struct {
	Note
	// A join has these, and gets its body once its signature is checked.
	guest   *guest
	arrival *Arrival
}

// tell sends the leader a note, behind all earlier ones.
func (d *Door) tell(l letter) {
	d.held = append(d.held, l)
	if wait := d.nextPost - d.Host.Now(); wait <= 0 || len(d.held) == maxHeld {
		d.post()
	} else if len(d.held) == 1 {
		d.stopPost = d.Host.After(wait, d.post)
	}
}

// post passes on the notes that wait. The leader never hears of a false join.
func (d *Door) post() {
	now, held := d.Host.Now(), d.takeHeld()
	d.nextPost = min(max(d.nextPost, now-postBurst*postEvery), now) + postEvery
	var batch sig.Batch
	for _, l := range held {
		if l.arrival != nil {
			l.arrival.Join.AddTo(&batch, d.Signer.Manifest(), d.Signer.ID().Office)
		}
	}
	forged, joins := batch.Verify(), 0
	for _, l := range held {
		if l.arrival != nil {
			if joins++; slices.Contains(forged, joins-1) {
				d.refuseForger(l)
				continue
			}
			l.arrival.Connected = now - l.guest.accepted
			l.Body = l.arrival.Encode()
		}
		d.Outbox.Add(d.leader, l.Note)
	}
}

func (d *Door) refuseForger(l letter) {
	if d.byNonce[l.Nonce] == l.guest {
		d.refuse(l.guest, protocol.Malformed, l.arrival.Join.Credential)
	}
}

func (d *Door) takeHeld() (held []letter) {
	d.stopPost()
	held, d.held, d.stopPost = d.held, nil, func() {}
	return held
}
