package voter

import (
	"context"
	"crypto/rand"
	"io"
	"slices"
	"time"

	"referendum/federation"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// DryRun takes a made-up voter through a whole vote on one question, with an office that it
// plays itself. It uses no network and keeps nothing. A browser compiles each function at its
// first call, so a vote that follows is several times as quick.
//
// The config needs its Keys. DryRun calls rest between its steps, and returns the made-up
// results and how long the answer took, which is a fit value for [Config.Work].
func DryRun(ctx context.Context, config Config, report func(Progress), rest func()) ([]Result, time.Duration) {
	o := newPlayedOffice(&config, rest)
	referendum := config.office().Referenda[0]
	config.Rand, config.Key, config.Choices = rand.Reader, o.key, Choices{referendum: NoAnswer}
	config.Preparation = NewPreparation(config, referendum)
	config.Preparation.Choose(config.Choices)
	for !config.Preparation.ready(config.office().LanesOf(referendum)) && config.Preparation.Step() {
		if rest(); ctx.Err() != nil {
			return nil, 0
		}
	}
	ctx, end := context.WithCancel(ctx)
	defer end()
	results, _ := Vote(ctx, config, o, new(Memory), func(p Progress) {
		switch report(p); p.Stage {
		case Deposited:
			o.ballot = *p.Ballot
		case Retrying: // nothing is lost but the warming
			end()
		}
	})
	return results, max(o.took, time.Millisecond)
}

// A playedOffice is a Transport and its one Conn. It holds the key of every replica and relay
// in a copy of the manifest, so nothing that it signs is good under the real one.
type playedOffice struct {
	config *Config
	key    sig.PrivateKey
	rest   func()

	sent    chan []byte // by the voter
	closed  chan struct{}
	ballot  record.Ballot
	invited time.Time
	took    time.Duration
}

// playedBatch gives the voter all its neighbours, as a real batch does.
const playedBatch = 25

func newPlayedOffice(config *Config, rest func()) *playedOffice {
	o := &playedOffice{config: config, key: sig.NewKey(sig.Random(rand.Reader)), rest: rest, sent: make(chan []byte, 2), closed: make(chan struct{})}
	m := *config.Manifest
	m.Hash, m.Offices, m.Mixing.Floor, m.Mixing.Largest = sig.Random(rand.Reader), slices.Clone(m.Offices), playedBatch, playedBatch
	for _, office := range []int{config.Office, config.office().Relays[0].Office} {
		m.Offices[office].Replicas = slices.Repeat([]federation.Replica{{Key: o.key.Public()}}, len(m.Offices[office].Replicas))
	}
	config.Manifest = &m
	return o
}

func (o *playedOffice) signer(id federation.ReplicaID) *federation.Signer {
	return federation.NewSigner(o.config.Manifest, id, o.key)
}

func (o *playedOffice) Dial(ctx context.Context, _ federation.ReplicaID, join []byte) (Conn, error) {
	if !o.invited.IsZero() { // a slow device dials a second replica
		<-ctx.Done()
		return nil, ctx.Err()
	}
	o.invited = time.Now()
	return o, o.Send(join)
}

func (o *playedOffice) Send(frame []byte) error {
	o.took = time.Since(o.invited)
	o.sent <- frame
	return nil
}

func (o *playedOffice) Close() error {
	close(o.closed)
	return nil
}

func (o *playedOffice) Receive() ([]byte, error) {
	var frame []byte
	select {
	case frame = <-o.sent:
	case <-o.closed:
		return nil, io.EOF
	}
	o.rest()
	defer func() {
		o.rest()
		o.invited = time.Now()
	}()
	if kind, body := protocol.Split(frame); kind == protocol.KindJoin {
		return o.invitation(body)
	}
	return o.receipts(), nil
}

func (o *playedOffice) invitation(body []byte) ([]byte, error) {
	join, err := protocol.ParseJoin(body)
	if err != nil {
		return nil, err
	}
	c := o.config
	draft := shuffle.Draft{Term: 1, Lanes: join.Lanes, KeySet: c.Keys.Hash(), Offers: slices.Repeat([]shuffle.Offer{join.Offer}, playedBatch)}
	draft.Key, _ = shuffle.NewRunKey(o.signer(c.office().Relays[0]), c.Office, rand.Reader)
	roster := shuffle.NewRun(o.signer(federation.ReplicaID{Office: c.Office}), nil, &draft).Roster()
	return protocol.Frame(protocol.KindInvitation, roster.Encode()), nil
}

func (o *playedOffice) receipts() []byte {
	c := o.config
	ballots := slices.Repeat([]record.Ballot{o.ballot}, playedBatch)
	for i := range ballots[1:] {
		ballots[i].Token = sig.Random(rand.Reader)
	}
	receipts := record.Receipts{Bundle: record.NewBundle(o.ballot.Run, c.office().LanesOf(o.ballot.Referendum), shuffle.AllPlaces(playedBatch), ballots...)}
	for _, replica := range replicasOf(c.Manifest, c.Office)[:c.office().Majority()] {
		receipts.Signatures = append(receipts.Signatures, o.signer(replica).Statement(record.PurposeReceipt, receipts.Body()).Signatures...)
	}
	return protocol.ReceiptsFrame(&receipts)
}
