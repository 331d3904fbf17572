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
	// A door is busy while its notes come less than busyGap apart on average. Fewer
	// would not repay the timer.
	busyGap = time.Millisecond
	// burst is how many notes a quiet door takes before it counts as busy. All of a
	// small office's run fits in it.
	burst = 400
	// holdFor is the longest that a note waits.
	holdFor = 15 * time.Millisecond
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
	now := d.Host.Now()
	d.busyUntil = min(max(d.busyUntil, now-burst*busyGap)+busyGap, now+holdFor)
	if d.busyUntil <= now || len(d.held) == maxHeld {
		d.post()
	} else if len(d.held) == 1 {
		d.stopPost = d.Host.After(holdFor, d.post)
	}
}

// post passes on the notes that wait. The leader never hears of a false join.
func (d *Door) post() {
	now, held := d.Host.Now(), d.takeHeld()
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
