package relay

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hpke"
	"errors"
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/internal/base/must"
	"referendum/internal/server/ohttp"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// A spare is a run's shuffled bundle, encrypted for the office's relays and signed
// by the first. It is in the log entry that issues the run. So if that relay fails, any
// other can send the very same bundle, and no member has to send its ballot again.

const (
	spareVersion = 1
	spareLabel   = "referendum/1 spare key"
	// maxWrap is more than the size in bytes of a key that is sealed for one relay.
	maxWrap = 128
)

// A spareKey encrypts this process's spares for one office.
type spareKey struct {
	aead cipher.AEAD
	head []byte // the version, and the key as sealed for each relay
}

func newSpareKey(m *federation.Manifest, office int, secret [32]byte) *spareKey {
	head := wire.AppendList([]byte{spareVersion}, m.Offices[office].Relays, func(b []byte, relay federation.ReplicaID) []byte {
		return wire.AppendBytes(b, wrap(m.Offices[relay.Office].Replicas[relay.Replica].Key, secret))
	})
	return &spareKey{spareCipher(secret), head}
}

// wrap returns nothing for a key that is no point of the curve. No replica can run with one.
func wrap(to sig.PublicKey, secret [32]byte) []byte {
	exchange, _ := to.Exchange()
	public := must.Get(hpke.DHKEM(ecdh.X25519()).NewPublicKey(exchange[:]))
	wrapped, _ := hpke.Seal(public, hpke.HKDFSHA256(), hpke.AES128GCM(), []byte(spareLabel), secret[:])
	return wrapped
}

func spareCipher(secret [32]byte) cipher.AEAD {
	return must.Get(cipher.NewGCMWithRandomNonce(must.Get(aes.NewCipher(secret[:]))))
}

// makeSpare pads each lane as if every member had an envelope in it, since the
// office sees the size also in runs that it then voids.
func (r *Relay) makeSpare(run *run) []byte {
	o, lanes := run.office, r.deposited(run)
	if o.spareKey == nil {
		o.spareKey = newSpareKey(r.manifest, o.index, sig.Random(r.host.Rand()))
	}
	plain := make([]byte, len(lanes)*run.laneSize())
	for i, l := range lanes {
		copy(plain[i*run.laneSize():], slices.Concat(l...))
	}
	unsigned := o.spareKey.aead.Seal(slices.Clone(o.spareKey.head), nil, plain, nil)
	return protocol.SignSpare(r.manifest, r.key, run.id, run.members, unsigned)
}

// laneSize is the size in bytes of one lane of the run's spare.
func (run *run) laneSize() int { return run.members.Len() * protocol.EnvelopeSize }

// pack answers the leader's request for a spare. That is also the relay's word
// that it still has the deposits, without which the run is not issued.
func (r *Relay) pack(o *office, from int, d protocol.Dispatch) error {
	in := wire.NewReader(slices.Concat(d.Items...))
	members := shuffle.ReadPlaces(in)
	if err := in.Done(); err != nil {
		return err
	}
	answer := protocol.Dispatch{Topic: protocol.TopicPacked, Run: d.Run}
	if run := r.runs[runKey{o.index, d.Run}]; run != nil && run.lockers != nil {
		if err := r.fixMembers(run, members); err != nil {
			return err
		}
		run.packed, answer.Items = true, [][]byte{r.makeSpare(run), wire.AppendDuration(nil, max(r.host.Now()-r.opened, 0))}
	}
	r.send(o, from, answer)
	return nil
}

// lacksSpare reports whether a member waits for the reply to a bundle that is not here.
func (run *run) lacksSpare() bool {
	return run.issued() && run.ballots == nil && slices.ContainsFunc(run.watchers, (*watcher).claiming)
}

// takeSpare takes the spare that was asked for. If it is false, the next replica
// is asked. To tell the voters would let one replica make them cast again. One that
// is signed and unreadable is the first relay's lie, and holds nobody's ballot.
func (r *Relay) takeSpare(o *office, d protocol.Dispatch) error {
	run := r.runs[runKey{o.index, d.Run}]
	if run == nil || !run.lacksSpare() {
		return nil
	}
	unsigned, err := protocol.CheckSpare(r.manifest, o.index, run.id, run.members, slices.Concat(d.Items...))
	if err != nil {
		return fmt.Errorf("its spare: %w", err)
	}
	lanes, err := r.openSpare(run, unsigned)
	if r.roomToKeep(len(lanes) * run.members.Len()) {
		r.setBallots(run, lanes)
		r.answerAll(run)
	}
	if err != nil {
		return fmt.Errorf("the spare that %s signed: %w", r.manifest.ReplicaName(r.first(o, run.id)), err)
	}
	return nil
}

func (r *Relay) openSpare(run *run, unsigned []byte) (lanes []lane, err error) {
	in := wire.NewReader(unsigned)
	in.Version(spareVersion)
	wraps := wire.ReadList(in, federation.MaxRelays, func(in *wire.Reader) []byte { return in.Bytes(maxWrap) })
	sealed, relays := in.Rest(), r.manifest.Offices[run.office.index].Relays
	if in.Done() != nil || len(wraps) != len(relays) {
		return nil, errors.New("it is not of a known version, with a key for each relay")
	}
	exchange := r.key.Exchange()
	private := must.Get(hpke.DHKEM(ecdh.X25519()).NewPrivateKey(exchange.Secret[:]))
	secret, err := hpke.Open(private, hpke.HKDFSHA256(), hpke.AES128GCM(), []byte(spareLabel), wraps[slices.Index(relays, r.self)])
	if err != nil || len(secret) != 32 {
		return nil, errors.New("its key is not for this relay")
	}
	plain, err := spareCipher([32]byte(secret)).Open(nil, nil, sealed, nil)
	isPadding := func(envelope []byte) bool { return ohttp.LabelOf(envelope) == ohttp.Label{} }
	for padded := range slices.Chunk(plain, run.laneSize()) {
		lanes = append(lanes, slices.DeleteFunc(slices.Collect(slices.Chunk(padded, protocol.EnvelopeSize)), isPadding))
	}
	return lanes, err
}
