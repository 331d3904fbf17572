package voter_test

import (
	"math/rand/v2"
	"slices"
	"time"

	"referendum/federation"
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
	runsRelay                  = 1 // of every run at a desk
)

// A desk is an office and its relays, played by hand for one voter. It holds all
// their keys, so it can say what no honest server would.
type desk struct {
	*voter.Session
	config  voter.Config
	rand    *rand.ChaCha8
	now     time.Duration
	effects []voter.Effect // all so far
	wallet  []byte

	dial    voter.Effect    // the latest
	pad     sig.ExchangeKey // the latest that the voter offered
	run     shuffle.RunID   // the latest in which it sent a vector, at place 0
	escrow  [32]byte        // the secret of that run's escrow key
	vectors []*shuffle.Vector
}

// newDesk starts the same visit each time, in two referenda.
func newDesk() *desk {
	d := &desk{config: configOf(0), rand: rand.NewChaCha8([32]byte{1})}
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
			if d.pad = must.Get(protocol.ParseJoin(body)).Pad; e.Action == voter.Dial {
				d.dial = e
			}
		case kind == protocol.KindVector:
			sent := must.Get(protocol.ParseVector(body))
			d.pad, d.vectors = sent.Next, append(d.vectors, must.Get(shuffle.ParseVector(sent.Body)))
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

func relaySigner(position int) *federation.Signer {
	id := lanvale.Manifest.Offices[home].Relays[position]
	return lanvale.Signer(id.Office, id.Replica)
}

// offerRun invites the voter to a run of both lanes, and returns those in which it sends a vector.
func (d *desk) offerRun() federation.Lanes {
	same := *d.rand
	keys, _ := shuffle.NewRunKeys(relaySigner(runsRelay), home, d.rand)
	pads, credentials := []sig.ExchangeKey{d.pad}, []sig.PublicKey{d.config.Key.Public()}
	for place := 1; place < batch; place++ {
		key := lanvale.Credentials[home][place].Key()
		pads, credentials = append(pads, sig.NewExchange(sig.Random(d.rand)).Public), append(credentials, key.Public())
	}
	signer := lanvale.Signer(home, 0)
	roster := shuffle.NewRoster(signer, 1, bothLanes, keys, pads)
	effects := d.say(protocol.Frame(protocol.KindInvitation, roster.Encode()))
	i := slices.IndexFunc(effects, func(e voter.Effect) bool { return sends(e, protocol.KindCommit) })
	if i < 0 {
		return 0
	}
	run := shuffle.NewRun(signer, lanvale.Rolls[home], roster, credentials)
	for place := range batch {
		commit, key := effects[i].Data[1:], lanvale.Credentials[home][place].Key()
		if place > 0 {
			commit = (&shuffle.Commit{Run: roster.Run, Place: place}).Sign(&key)
		}
		must.Get(0, run.AddCommit(place, commit))
	}
	d.say(protocol.Frame(protocol.KindList, must.Get(run.CloseCommits())))
	if last := d.vectors[len(d.vectors)-1]; last.Run == roster.Run {
		d.run, d.escrow = roster.Run, sig.Random(&same)
		return last.Lanes
	}
	return 0
}

// others returns every place but the voter's.
func others() shuffle.Places {
	b := shuffle.AllPlaces(batch).Append(nil)
	b[2] &^= 1
	return shuffle.ReadPlaces(wire.NewReader(b))
}

// mixed returns a relay's word on a run, without receipts.
func (d *desk) mixed(relay int, run shuffle.RunID, members shuffle.Places, lanes federation.Lanes) *protocol.Mixed {
	spare := shuffle.NewSpare(relaySigner(relay), home, shuffle.Mixed{Run: run, Members: members, Lanes: lanes}, sig.Digest{}, nil, d.rand)
	return &protocol.Mixed{Mixed: spare.Mixed}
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
func (d *desk) issued(lanes federation.Lanes) *protocol.Mixed {
	x := d.mixed(runsRelay, d.run, shuffle.AllPlaces(batch), lanes)
	x.Receipts = receiptsOf(lanvale, home, d.run, lanes, d.casts(lanes)...)
	return x
}

// voidOf returns an office's void of a run, countersigned by one of the town's relays.
func voidOf(office int, run shuffle.RunID) protocol.Void {
	body := protocol.VoidBody(run)
	return protocol.Void{
		Statement: lanvale.Majority(office, record.PurposeOutcome, body),
		By:        new(shuffle.SignAsRelay(relaySigner(0), home, protocol.PurposeCountersign, body)),
	}
}

// refuse has the replica that the voter dialled last refuse it.
func (d *desk) refuse(code protocol.Code, referenda ...int) {
	refusal := protocol.Refusal{Code: code, Subject: d.config.Key.Public(), Referenda: referenda}
	d.say(refusal.Frame(lanvale.Signer(home, d.dial.To.Replica)))
}
