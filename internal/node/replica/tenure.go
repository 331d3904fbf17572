package replica

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"referendum/federation"
	"referendum/internal/base/smallset"
	"referendum/sig"
	"referendum/wire"
)

// A tenure orders the processes that have run as one replica. If two were heard at once, each
// by another peer, the office would have two majorities that share no process.
//
// A starting process takes a number above all that its peers know of, and they know of it before they
// answer its probes. Every message spreads the latest tenure of each replica, and every log keeps them.
// No peer listens to a process whose tenure is not the latest.
type tenure struct{ number, incarnation uint64 }

func (t tenure) compare(u tenure) int {
	return cmp.Or(cmp.Compare(t.number, u.number), cmp.Compare(t.incarnation, u.incarnation))
}

func (t tenure) append(b []byte) []byte {
	return wire.AppendU64(wire.AppendU64(b, t.number), t.incarnation)
}

const purposeTenure sig.Purpose = "tenure"

// A signedTenure counts only while the key that signed it is in force. So no peer can invent
// a twin, and no thief of a replaced key keeps the replica's place.
type signedTenure struct {
	tenure
	signature sig.Signature
}

// tenures has the latest of each replica.
type tenures []signedTenure

// append leaves out the signatures of those that the reader has. Nothing may be known of that.
func (ts tenures) append(b []byte, readerHas tenures) []byte {
	b = wire.AppendU8(b, len(ts))
	var news smallset.Set
	for i, t := range ts {
		b, news = t.append(b), news.With(i, t.number > 0 && (readerHas == nil || t.compare(readerHas[i].tenure) > 0))
	}
	b = append(b, byte(news))
	for i := range ts {
		if news.Has(i) {
			b = append(b, ts[i].signature[:]...)
		}
	}
	return b
}

func readTenures(in *wire.Reader, replicas int) tenures {
	if in.U8() != replicas {
		in.Fail("the tenures are not those of %d replicas", replicas)
	}
	ts := make(tenures, replicas)
	for i := range ts {
		ts[i].tenure = tenure{number: in.U64(), incarnation: in.U64()}
	}
	if in.Len() == 0 { // as releases up to 0.9.0 stored them
		return ts
	}
	signed := smallset.Set(in.U8())
	for i := range ts {
		if signed.Has(i) {
			in.Fill(ts[i].signature[:])
		}
	}
	return ts
}

func (r *Replica) keyOf(replica int) sig.PublicKey {
	return r.signer.Manifest().Replica(federation.ReplicaID{Office: r.id.Office, Replica: replica}).Key
}

func (r *Replica) tenureDigest(t tenure) sig.Digest {
	return r.signer.Manifest().StatementDigest(purposeTenure, r.id.Office, t.append(nil))
}

func (r *Replica) isSigned(replica int, t signedTenure) bool {
	return r.keyOf(replica).Verify(r.tenureDigest(t.tenure), t.signature)
}

// dropUnsignedTenures checks each peer's once it has come from the disk, and whenever that peer's key has changed.
func (r *Replica) dropUnsignedTenures() {
	for i := range r.peers {
		if p, key := &r.peers[i], r.keyOf(i); r.isPeer(i) && p.key != key {
			if p.key = key; !r.isSigned(i, r.tenures[i]) {
				r.tenures[i] = signedTenure{}
			}
		}
	}
}

// ErrOutdated ends a process whose place was taken by another, which is gone again. It should be opened anew.
var ErrOutdated = errors.New("another process has run as this replica since this one started")

// lastTenure is above every date in milliseconds. The limit of a tenure's number begins there, and grows like that of a term.
const lastTenure = 1 << 48

// outdatedFor is how long a process waits to hear that the one after it still runs.
const outdatedFor = 10 * time.Second

// takeTenure gives this process a number above another's. Going by the clock as well puts it above
// those of processes that only a missing peer has heard of.
func (r *Replica) takeTenure(above tenure) {
	r.tenure = tenure{number: max(above.number+1, uint64(max(0, r.host.Wall().UnixMilli()))), incarnation: r.incarnation}
	r.tenures[r.id.Replica] = signedTenure{r.tenure, r.signer.Sign(purposeTenure, r.tenure.append(nil))}
}

// saveTenures has the log's next write keep them, if they have changed.
func (r *Replica) saveTenures() {
	if !slices.Equal(r.tenures, r.log.tenures) {
		r.log.tenures = slices.Clone(r.tenures)
		r.log.PutTenures(r.tenures.append(nil, nil))
	}
}

// running returns the replicas whose latest process has been heard here lately.
func (r *Replica) running() (s smallset.Set) {
	for i, p := range r.peers {
		s = s.With(i, p.incarnation == r.tenures[i].incarnation && r.host.Now()-p.heardAt <= lately)
	}
	return s
}

// learnTenures takes what a peer knows, and which of those processes it has heard lately.
//
// A dead predecessor has the later tenure if the clock was set back, and must not pass for a twin. Its late message
// cannot take a place at which this process was admitted, and it has not been heard lately once this one has run for that long.
func (r *Replica) learnTenures(from int, known tenures, running smallset.Set, admitted bool) {
	self := r.id.Replica
	for i, t := range known {
		if i == self || t.compare(r.tenures[i].tenure) <= 0 || !r.isSigned(i, t) {
			continue
		}
		if r.tenures[i] = t; t.incarnation != r.peers[i].incarnation {
			r.peers[i].heard = false
			r.lostTouch(i)
		}
	}
	p, own, rec := &r.peers[from], known[self], r.recovery
	starting := rec != nil && !rec.copying
	switch {
	case own.compare(r.tenure) <= 0:
		p.echoed = p.echoed || own.tenure == r.tenure && admitted
	case !r.isSigned(self, own):
	case running.Has(self) && (p.echoed || !starting && r.host.Now()-r.openedAt > lately):
		r.giveWay()
	case starting:
		r.takeTenure(own.tenure)
		for i := range r.peers {
			r.peers[i].echoed = false
		}
		rec.answers = nil // they were given to the lower number
		r.beginRound()
	case r.tenures[self].tenure == r.tenure:
		r.tenures[self] = own
		r.host.After(outdatedFor, func() { r.guard(func() { r.fail(ErrOutdated) }) })
	}
}

// giveWay silences this process for good, because a later one runs in its place.
// It does not end: whatever restarted it would only take the place back.
func (r *Replica) giveWay() {
	r.sendAll(kindTwin)
	r.superseded = true
	r.host.Log().Error(r.waitsFor())
	if r.status.Ready {
		r.status = Status{Ready: true, Retired: r.status.Retired, Aside: true, Leader: NoLeader, Term: r.status.Term}
		r.machine.Changed(r.machineStatus())
	}
}
