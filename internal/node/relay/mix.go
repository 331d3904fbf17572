package relay

import (
	"errors"
	"time"

	"referendum/federation"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/wire"
)

// maxKeys bounds the run keys that are kept for one replica. The oldest go first.
const maxKeys = 8192

// A stock is the keys that one replica has asked for. Only that replica can use
// them, so a lying follower can neither crowd out the leader's nor use them up.
type stock struct {
	owner federation.ReplicaID
	keys  map[sig.ExchangeKey]*key
	order []*key // oldest first
}

// A key is that of one run. It gives one final reply: the envelopes, or the pad
// secrets. With both, an office could tie each ballot to its voter.
type key struct {
	public  sig.ExchangeKey
	expires time.Duration
	secret  *shuffle.RunSecret // nil once there is a final reply
	busy    bool
	reply   protocol.Dispatch // the pads, and then the final one, for as long as the office may ask again
}

func (r *Relay) makeKey(s *stock) {
	public, secret := shuffle.NewRunKey(r.signer, s.owner.Office, r.host.Rand())
	k := &key{public: public.Mix, expires: r.host.Now() + timing.KeyLife, secret: secret}
	if len(s.order) == maxKeys {
		s.dropOldest()
	}
	if len(s.order) == 0 {
		s.keys = map[sig.ExchangeKey]*key{}
		r.host.After(timing.KeyLife, func() { r.expire(s) })
	}
	s.keys[k.public], s.order = k, append(s.order, k)
	r.send(s.owner, protocol.TopicKey, shuffle.RunID{}, public.Append(nil))
}

// expire forgets the keys that were never used, so that they cannot be stolen later.
func (r *Relay) expire(s *stock) {
	for len(s.order) > 0 && s.order[0].expires <= r.host.Now() {
		s.dropOldest()
	}
	if len(s.order) > 0 {
		r.host.After(timing.KeyUse, func() { r.expire(s) })
	}
}

func (s *stock) dropOldest() {
	delete(s.keys, s.order[0].public)
	s.order[0], s.order = nil, s.order[1:]
}

func (r *Relay) mix(s *stock, d protocol.Dispatch) {
	requested, _ := shuffle.RequestedKey(d.Body)
	switch k := s.keys[requested.Mix]; {
	case k != nil && k.busy:
	case k != nil && k.reply.Body == nil:
		r.work(s, k, d)
	default:
		r.repeat(s, k, d.Run)
	}
}

// repeat sends the last reply of a key, if there is one for that run.
func (r *Relay) repeat(s *stock, k *key, run shuffle.RunID) {
	if k == nil || k.reply.Body == nil || k.reply.Run != run {
		r.send(s.owner, protocol.TopicLost, run, nil)
		return
	}
	r.send(s.owner, k.reply.Topic, run, k.reply.Body)
}

func (r *Relay) work(s *stock, k *key, d protocol.Dispatch) {
	k.busy = true
	var reply shuffle.Reply
	var err error
	r.host.Compute(func() {
		var mix *shuffle.Mix
		if mix, err = shuffle.NewMix(r.manifest, s.owner.Office, d.Body); err != nil {
			return
		}
		if mix.Run() != d.Run {
			err = errors.New("the request is that of another run")
			return
		}
		reply, err = mix.Reply(k.secret)
	}, func() {
		switch k.busy = false; {
		case err != nil:
			r.warn(s.owner, err)
			r.send(s.owner, protocol.TopicLost, d.Run, nil)
		case reply.Pads != nil:
			k.reply = protocol.Dispatch{Topic: protocol.TopicPads, Run: d.Run, Body: reply.Pads}
			r.repeat(s, k, d.Run)
		default:
			r.send(s.owner, protocol.TopicSpoilt, d.Run, reply.Spoilt.Append(nil))
		}
	})
}

// conclude gives a key's final reply, to whichever of the two questions comes first. Making that erases its secret.
func (r *Relay) conclude(s *stock, d protocol.Dispatch) (err error) {
	var sums sig.Digest
	in := wire.NewReader(d.Body)
	k := s.keys[shuffle.ReadKey(in)]
	if d.Topic == protocol.TopicAskEnvelopes {
		in.Fill(sums[:])
	}
	if err := in.Done(); err != nil {
		return err
	}
	if k != nil && k.reply.Topic == protocol.TopicPads && k.reply.Run == d.Run {
		if d.Topic == protocol.TopicAskEnvelopes {
			k.reply.Topic = protocol.TopicMixed
			k.reply.Body, err = k.secret.Envelopes(r.signer, sums)
		} else {
			k.reply.Topic = protocol.TopicJammed
			k.reply.Body, err = k.secret.Openings()
		}
		k.secret = nil
		r.host.After(timing.MixLimit, func() {
			k.reply = protocol.Dispatch{}
			delete(s.keys, k.public)
		})
	}
	r.repeat(s, k, d.Run)
	return err
}
