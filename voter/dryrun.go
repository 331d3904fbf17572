package voter

import (
	"context"
	"crypto/rand"
	"io"
	"slices"
	"sync"
	"time"

	"referendum/federation"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/sig"
)

// DryRun has vote take a made-up voter from Cast to its receipt, with an office that DryRun
// plays itself. It uses no network. A browser compiles each function at its first call, so
// the vote that follows is several times as quick.
//
// The config needs its Keys. DryRun calls rest between its steps, and ends if that reports
// false. It returns how long the answer took, which is a fit value for [Config.Work], or 0.
func DryRun(config Config, rest func() bool, vote func(context.Context, Config, *Foyer)) time.Duration {
	ctx, end := context.WithCancel(context.Background())
	defer end()
	o := newPlayedOffice(&config, func() {
		if !rest() {
			end()
		}
	})
	referendum := config.office().Referenda[0]
	config.Rand, config.Key, config.Barred, config.Choices = rand.Reader, o.key, 0, Choices{referendum: NoAnswer}
	foyer, p := NewFoyer(config, o), NewPreparation(config, referendum)
	foyer.account, foyer.heard = account{Enquiry: config.Timetable(time.Now()), line: keepOpen(config.Manifest, o, federation.ReplicaID{Office: config.Office}, time.Minute)}, time.Now()
	defer foyer.Close()
	for p.Choose(config.Choices); !p.ready(federation.Lane(0)); p.Step() {
		if o.rest(); ctx.Err() != nil {
			return 0
		}
	}
	foyer.preparation, o.ballot, o.end = p, p.drafts[0][0].token.Ballot, end
	if vote(ctx, config, foyer); ctx.Err() != nil {
		return 0
	}
	return max(o.took, time.Millisecond)
}

// A playedOffice is a Transport and its one Conn. It holds the key of every replica and relay
// in a copy of the manifest, so nothing that it signs is good under the real one.
type playedOffice struct {
	config    *Config
	key       sig.PrivateKey
	rest, end func()

	sent    chan []byte // by the voter
	closed  chan struct{}
	closing sync.Once
	ballot  record.Ballot
	invited time.Time
	took    time.Duration
}

// playedBatch gives the voter all its neighbours, as a real batch does.
const playedBatch = 25

func newPlayedOffice(config *Config, rest func()) *playedOffice {
	o := &playedOffice{config: config, key: sig.NewKey(sig.Random(rand.Reader)), rest: rest, sent: make(chan []byte, 2), closed: make(chan struct{})}
	m := config.Manifest.Unamended()
	m.Hash, m.Offices, m.Mixing.Floor, m.Mixing.Largest = sig.Random(rand.Reader), slices.Clone(m.Offices), playedBatch, playedBatch
	for _, office := range []int{config.Office, config.office().Relays[0].Office} {
		m.Offices[office].Replicas = slices.Repeat([]federation.Replica{{Key: o.key.Public()}}, len(m.Offices[office].Replicas))
	}
	config.Manifest = m
	return o
}

func (o *playedOffice) signer(id federation.ReplicaID) *federation.Signer {
	return federation.NewSigner(o.config.Manifest, id, o.key)
}

// Dial ends the dry run. Nothing is lost but the warming.
func (o *playedOffice) Dial(context.Context, federation.ReplicaID, []byte) (Conn, error) {
	o.end()
	return nil, io.EOF
}

func (o *playedOffice) Send(frame []byte) error {
	o.took = time.Since(o.invited)
	o.sent <- frame
	return nil
}

func (o *playedOffice) Close() error {
	o.closing.Do(func() { close(o.closed) })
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
	o.ballot.Run = roster.Run
	return protocol.Frame(protocol.KindInvitation, roster.Encode()), nil
}

func (o *playedOffice) receipts() []byte {
	c := o.config
	ballots := slices.Repeat([]record.Ballot{o.ballot}, playedBatch)
	for i := range ballots[1:] {
		ballots[i].Token = sig.Random(rand.Reader)
	}
	receipts := record.Receipts{Bundle: record.NewBundle(o.ballot.Run, c.office().LanesOf(o.ballot.Referendum), shuffle.AllPositions(playedBatch), ballots...)}
	for _, replica := range replicasOf(c.Manifest, c.Office)[:c.office().Majority()] {
		receipts.Signatures = append(receipts.Signatures, o.signer(replica).Statement(record.PurposeReceipt, receipts.Body()).Signatures...)
	}
	return protocol.ReceiptsFrame(&receipts)
}
