package holder

import (
	"errors"
	"time"

	"referendum/federation"
	"referendum/internal/node/host"
	"referendum/sig"
	"referendum/wire"
)

// An office needs the records of only two holders, and could keep the third ignorant. If those two
// were then lost, officials who stand in for them would find no record to compare with. So recorders
// pass their records on to each other. No mix waits for that.

const (
	// mentionAfter is the time that the office has to show a batch to the other holders itself. The
	// first mention dials new links, so it also lets the totals come first after a close.
	mentionAfter = 3 * time.Second
	// repeatAfter does that even in the largest federation. The spare recorders then log the batch too.
	repeatAfter = 15 * time.Second
)

// mentionLater tells other recorders that a batch is recorded. At first only a leader does, and only to the holders. Then each replica
// tells all recorders, so that nothing rests on one machine. Replicas take turns, or each would be asked for the batch.
func (h *Holder) mentionLater(s subject, id sig.Digest) {
	h.Host.After(mentionAfter, func() {
		if !h.follows {
			h.mention(h.m.Holders(s.office), s, id)
		}
	})
	h.Host.After(repeatAfter+time.Duration(h.Signer.ID().Replica)*time.Second, func() { h.mention(h.m.Recorders(s.office), s, id) })
}

// mention tells the replica of the same number in each of some offices.
func (h *Holder) mention(offices []int, s subject, id sig.Digest) {
	for _, office := range offices {
		if to := (federation.ReplicaID{Office: office, Replica: h.Signer.ID().Replica}); office != h.self && h.m.HasReplica(to) {
			h.tellHolder(to, Mention, s, id[:])
		}
	}
}

func (h *Holder) tellHolder(to federation.ReplicaID, topic Topic, s subject, body []byte) {
	h.Host.Send(to, host.KindAmongHolders, Message{topic, s.referendum, append(wire.AppendU32(nil, s.office), body...)}.Encode())
}

// FromHolder takes a message of host.KindAmongHolders.
func (h *Holder) FromHolder(from federation.ReplicaID, raw []byte) {
	if err := h.fromHolder(from, raw); err != nil {
		h.Host.Log().Warn("dropped a stray message among holders", "from", h.m.ReplicaName(from), "error", err)
	}
}

func (h *Holder) fromHolder(from federation.ReplicaID, raw []byte) error {
	q, err := ParseMessage(raw)
	r := wire.NewReader(q.Body)
	s, body := subject{r.U32(), q.Referendum}, r.Rest()
	switch {
	case err != nil || r.Err() != nil:
		return errors.Join(err, r.Err())
	case !h.m.RecordsFor(h.self, s.office) || !h.m.RecordsFor(from.Office, s.office) || !h.m.Offices[s.office].Holds(s.referendum):
		return errors.New("it is of no lane whose keys both hold")
	case q.Topic == Batch:
		h.takeBatch(from, body)
	case len(body) != len(sig.Digest{}):
		return errors.New("it names no batch")
	case q.Topic == Mention:
		if y, id := h.history(s), sig.Digest(body); !y.has(id) && !y.isPending(id) {
			h.tellHolder(from, Fetch, s, body)
		}
	case q.Topic == Fetch:
		h.readShown(from, s, sig.Digest(body), func(shown []byte) { h.tellHolder(from, Batch, s, shown) })
	}
	return nil
}

// readShown reads a recorded batch from the disk for a replica that has asked for it.
func (h *Holder) readShown(to federation.ReplicaID, s subject, id sig.Digest, send func(shown []byte)) {
	read := h.ShownCut(s.office, s.referendum, id)
	if read == nil {
		return
	}
	var shown []byte
	var err error
	h.tasks.add(source{to, Fetch}, task{id[:], func() { shown, err = read() }, func() {
		if err == nil { // the replica itself acts on a damaged disk
			send(shown)
		}
	}})
}
