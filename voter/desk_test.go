package voter_test

import (
	"math/rand/v2"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/protocol"
	"referendum/record"
	"referendum/record/recordtest"
	"referendum/shuffle"
	"referendum/sig"
	"referendum/voter"
	"referendum/wire"
)

const (
	bothLanes federation.Lanes = 1<<rail | 1<<park
)

// A desk is an office and its relays, played by hand for one voter. It holds all
// their keys, so it can say what no honest server would.
type desk struct {
	*voter.Session
	vote    *federationtest.Federation
	config  voter.Config
	rand    *rand.ChaCha8
	now     time.Duration
	effects []voter.Effect // all so far
	wallet  []byte

	dial    voter.Effect   // the latest
	join    protocol.Join  // the latest
	offer   *shuffle.Offer // the latest that the voter made, unless it has answered with it
	run     shuffle.RunID  // the latest in which it answered, at place 0
	answers []*shuffle.Answer
	lodged  []protocol.Lodgements
}

// newDesk starts the same visit each time, in two referenda.
func newDesk() *desk {
	vote := lanvale
	d := &desk{vote: vote, config: must.Get(voter.NewConfig(vote.Manifest, vote.Credentials[home][0])), rand: rand.NewChaCha8([32]byte{1})}
	d.config.Keys = recordtest.KeySet(vote, home)
	d.config.Choices, d.config.Rand = voter.Choices{rail: yes, park: no}, rand.NewChaCha8([32]byte{2})
	d.visit()
	return d
}

// visit starts a visit from the wallet.
func (d *desk) visit() {
	d.Session = must.Get(voter.NewSession(d.config, d.wallet))
	d.note(d.Start(d.now))
}

func (d *desk) note(effects []voter.Effect) {
	d.effects = append(d.effects, effects...)
	for _, e := range effects {
		switch kind, body := protocol.Split(e.Data); {
		case e.Action == voter.Save:
			d.wallet = e.Data
		case kind == protocol.KindJoin:
			d.join = must.Get(protocol.ParseJoin(body))
			if d.offer = &d.join.Offer; e.Action == voter.Dial {
				d.dial = e
			}
		case kind == protocol.KindLodgements:
			d.lodged = append(d.lodged, must.Get(protocol.ParseLodgements(body)))
		case kind == protocol.KindAnswer:
			sent := must.Get(protocol.ParseAnswer(body))
			d.offer, d.answers = sent.Next, append(d.answers, must.Get(shuffle.ParseAnswer(sent.Body)))
		}
	}
}

// say sends a frame on the voter's latest line, and returns what the voter does.
// If that is to hang up and pause, the pause passes.
func (d *desk) say(frame []byte) []voter.Effect { return d.event(d.Frame(d.now, d.dial.Link, frame)) }

func (d *desk) hangUp() { d.event(d.Closed(d.now, d.dial.Link, nil)) }

func (d *desk) event(effects []voter.Effect) []voter.Effect {
	d.note(effects)
	for _, e := range effects {
		if e.Action == voter.Report && e.Progress.Wait > 0 {
			d.now += e.Progress.Wait
			d.note(d.Timer(d.now))
		}
	}
	return effects
}

func (d *desk) relaySigner(position int) *federation.Signer {
	id := d.vote.Manifest.Offices[home].Relays[position]
	return d.vote.Signer(id.Office, id.Replica)
}

// offerRun invites the voter to a run of both lanes, and returns those in which it answers.
func (d *desk) offerRun() federation.Lanes {
	if d.offer == nil {
		d.say(protocol.Frame(protocol.KindAgain, nil))
	}
	if d.offer == nil {
		return 0
	}
	draft := shuffle.Draft{Term: 1, Lanes: bothLanes, KeySet: d.config.Keys.Hash(), Offers: []shuffle.Offer{*d.offer}}
	draft.Key, _ = shuffle.NewRunKey(d.relaySigner(1), home, d.rand)
	for range batch - 1 {
		draft.Offers = append(draft.Offers, shuffle.Offer{Pad: sig.NewExchange(sig.Random(d.rand)).Public})
	}
	roster, before := shuffle.NewRun(d.vote.Signer(home, 0), d.vote.Rolls[home], &draft).Roster(), len(d.answers)
	if d.say(protocol.Frame(protocol.KindInvitation, roster.Encode())); len(d.answers) == before {
		return 0
	}
	d.run = roster.Run
	return d.answers[before].Lanes
}

// others returns every place but the voter's.
func others() shuffle.Positions {
	b := shuffle.AllPositions(batch).Append(nil)
	b[2] &^= 1
	return shuffle.ReadPositions(wire.NewReader(b))
}

// casts returns the voter's ballots in some lanes.
func (d *desk) casts(lanes federation.Lanes) (casts []record.Ballot) {
	for _, t := range must.Get(voter.ParseWallet(d.wallet)).Tokens {
		if lanes.Has(t.Referendum) {
			casts = append(casts, t.Ballot)
		}
	}
	return casts
}

func choiceOf(ballot record.Ballot) int {
	return recordtest.Decrypt(lanvale, recordtest.KeySet(lanvale, home), ballot)
}

// issued returns the honest end of the voter's run, which had a crowd in some lanes.
func (d *desk) issued(lanes federation.Lanes) *record.Receipts {
	return receiptsOf(d.vote, home, d.run, lanes, d.casts(lanes)...)
}

func (d *desk) void() []byte { return protocol.Void{Run: d.run}.Frame() }

func (d *desk) give(receipts *record.Receipts) { d.say(protocol.ReceiptsFrame(receipts)) }

// refuse has the replica that the voter dialled last refuse it.
func (d *desk) refuse(code protocol.Code, referenda ...int) {
	refusal := protocol.Refusal{Code: code, Subject: d.config.Key.Public(), Referenda: referenda}
	d.say(refusal.Frame(d.vote.Signer(home, d.dial.To.Replica)))
}
