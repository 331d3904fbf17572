package relay

import (
	"errors"
	"math/rand/v2"
	"time"

	"referendum/federation"
	"referendum/internal/timing"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
)

// maxPairs bounds the run keys that are kept for one replica. The oldest go first.
const maxPairs = 8192

// A stock is the pairs that one replica has asked for. Only that replica can use
// them, so a lying follower can neither crowd out the leader's nor use them up.
type stock struct {
	pairs map[sig.ExchangeKey]*pair // by escrow key
	order []*pair                   // oldest first
}

// A pair is the keys of one run. It gives one final answer: a spare, or the secret
// of its escrow key. With both, an office could tie each ballot to its voter.
type pair struct {
	escrow  sig.ExchangeKey
	expires time.Duration
	secrets *shuffle.RunSecrets // nil once there is an answer
	busy    bool
	answer  protocol.Dispatch // for as long as the office may ask again
}

func (r *Relay) makeKeys(o *office, to federation.ReplicaID) {
	keys, secrets := shuffle.NewRunKeys(r.signer, o.index, r.host.Rand())
	p := &pair{escrow: keys.Escrow, expires: r.host.Now() + timing.KeyLife, secrets: secrets}
	s := &o.stocks[to.Replica]
	if len(s.order) == maxPairs {
		s.dropOldest()
	}
	if len(s.order) == 0 {
		s.pairs = map[sig.ExchangeKey]*pair{}
		r.host.After(timing.KeyLife, func() { r.expire(s) })
	}
	s.pairs[p.escrow], s.order = p, append(s.order, p)
	r.send(to, protocol.TopicKeys, shuffle.RunID{}, keys.Append(nil))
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
	delete(s.pairs, s.order[0].escrow)
	s.order[0], s.order = nil, s.order[1:]
}

func (r *Relay) mix(o *office, from federation.ReplicaID, d protocol.Dispatch) {
	keys, _ := shuffle.RequestedKeys(d.Body)
	switch p := o.stocks[from.Replica].pairs[keys.Escrow]; {
	case p != nil && p.busy:
	case p != nil && p.secrets != nil:
		r.work(o, p, from, d)
	case p != nil && p.answer.Run == d.Run:
		r.send(from, p.answer.Topic, d.Run, p.answer.Body)
	default:
		r.send(from, protocol.TopicLost, d.Run, nil)
	}
}

func (r *Relay) work(o *office, p *pair, from federation.ReplicaID, d protocol.Dispatch) {
	p.busy = true
	random := rand.NewChaCha8(sig.Random(r.host.Rand()))
	var answer shuffle.Answer
	var err error
	r.host.Compute(func() {
		var mix *shuffle.Mix
		if mix, err = shuffle.NewMix(r.manifest, o.index, d.Body); err != nil {
			return
		}
		if mix.Run() != d.Run {
			err = errors.New("the request is that of another run")
			return
		}
		answer, err = mix.Answer(r.signer, p.secrets, random)
	}, func() {
		switch p.busy = false; {
		case err != nil:
			r.warn(from, err)
			r.send(from, protocol.TopicLost, d.Run, nil)
		case answer.Mixed != nil:
			o.mixed[d.Run] = true
			r.answer(o, p, from, protocol.Dispatch{Topic: protocol.TopicMixed, Run: d.Run, Body: answer.Mixed})
		case answer.Jammed != nil:
			r.answer(o, p, from, protocol.Dispatch{Topic: protocol.TopicJammed, Run: d.Run, Body: answer.Jammed})
		default:
			r.send(from, protocol.TopicSpoilt, d.Run, answer.Spoilt.Append(nil))
		}
	})
}

// answer gives a pair's final answer, and erases its secrets.
func (r *Relay) answer(o *office, p *pair, to federation.ReplicaID, d protocol.Dispatch) {
	*p.secrets = shuffle.RunSecrets{}
	p.secrets, p.answer = nil, d
	r.send(to, d.Topic, d.Run, d.Body)
	r.host.After(timing.MixLimit, func() {
		p.answer = protocol.Dispatch{}
		delete(o.mixed, d.Run)
		delete(o.stocks[to.Replica].pairs, p.escrow)
	})
}
