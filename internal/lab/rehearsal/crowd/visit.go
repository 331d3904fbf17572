package crowd

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"referendum/internal/lab/rehearsal/history"
	"referendum/internal/lab/rehearsal/plan"
	"referendum/internal/lab/rehearsal/scenario"
	"referendum/record"
	"referendum/sig"
	"referendum/voter"
)

// A visit is one person, from their arrival until all their devices are done.
type visit struct {
	*Crowd
	scenario.Voter
	key     sig.PrivateKey
	path    path
	web     voter.Web // a browser's
	room    *voter.Room
	devices sync.WaitGroup
	second  sync.Once // starts a double caster's other device

	mu     sync.Mutex
	record history.Voter
}

// play plays one person, and records what they saw. They enter their code now, and cast at their arrival.
func (c *Crowd) play(ctx context.Context, who comer) {
	office, arrival := who.office, who.Arrival
	person := c.scenario.Voter(office, arrival.Resident)
	key := plan.Credential(c.manifest.Offices[office].ID, arrival.Resident).Key()
	v := &visit{
		Crowd: c, Voter: person, key: key,
		path: path{manifest: c.manifest, roundTrip: person.RoundTrip, browser: person.Browser, source: uint16(1 + rand.IntN(250)), cuts: c.cuts[office]},
		record: history.Voter{
			Office: office, Resident: arrival.Resident, Credential: key.Public(), Kind: person.Kind, Choices: person.Choices,
			Arrival: arrival.At, RoundTripMS: float64(person.RoundTrip.Microseconds()) / 1000,
			Browser: person.Browser, Slowdown: person.Slowdown,
		},
	}
	ctx, leave := context.WithCancel(ctx)
	defer leave()
	if person.Browser {
		v.web = newBrowserWeb(ctx, &v.path)
	}
	if late := c.scenario.Voters.Late; late > 0 {
		v.path.mishaps = &mishaps{chance: late, delay: retransmission + person.RoundTrip, random: c.scenario.Mishaps(office, arrival.Resident)}
	}
	v.room = v.roomOf(ctx)
	phone := v.newDevice(0)
	phone.config.Stock = who.stock
	// The voter presses Cast on schedule. A generator that lags is a slow phone, which must not make them late.
	phone.config.Cast, phone.config.Tried = c.clock.At(arrival.At), c.clock.At(arrival.At)
	if person.Patience > 0 {
		var release func()
		ctx, release = phone.beImpatient(ctx)
		defer release()
	}
	first := phone.signIn(ctx, arrival.At)
	c.clock.Await(ctx.Done(), arrival.At)
	v.record.Began = c.clock.Now()
	if person.Kind == scenario.DoubleRequest {
		v.devices.Go(func() { newLife(ctx, v.newDevice(1)).run() })
	}
	last, results := first.run()
	v.devices.Wait()
	v.record.Ended = c.clock.Now()
	if results != nil {
		last.describe(results)
	}
	last.foyer.Close()
	v.record.Bytes, v.record.Dials = v.path.bytes.Load(), v.path.dials.Load()
	c.history.Write(history.Record{Voter: &v.record})
}

// A device is one of a voter's phones. Its wallet is all that it keeps from one
// life to the next.
type device struct {
	*visit
	number int
	config voter.Config
	whims  *rand.Rand
	wallet []byte
	// twin marks a double caster's second device. It never vanishes.
	twin    bool
	chances chances
	sent    [][]byte        // frames
	ballots []record.Ballot // deposited or lodged
}

func (v *visit) newDevice(number int) *device {
	return &device{
		visit: v, number: number, whims: v.scenario.Whims(v.record.Office, v.record.Resident, number),
		config: voter.Config{
			Manifest: v.manifest, Office: v.record.Office, Key: v.key, Choices: v.Choices, Memo: v.memo, Room: v.room,
			Work: v.Work(), Stay: true, // to time the receipt of a ballot that is held
		},
	}
}

func (d *device) note(e history.Event) {
	d.mu.Lock()
	defer d.mu.Unlock()
	e.At, e.Device = cmp.Or(e.At, d.clock.Now()), d.number
	d.record.Events = append(d.record.Events, e)
}

// run votes, in as many lives as that takes. It returns the last, with its results
// unless the voter has left without them.
func (l *life) run() (*life, []voter.Result) {
	d, ctx := l.device, l.outer
	defer d.noteLeaks()
	for {
		results, err := l.foyer.Vote(l.ctx, d.config, l, l.report)
		l.end()
		switch left := d.whyLeft(ctx, results, err); {
		case l.vanished != "":
			d.note(history.Event{What: history.Vanished, Detail: l.vanished})
			if !d.awaitReturn(ctx) {
				return l, nil
			}
			d.config.Cast, d.config.Tried = time.Time{}, time.Time{} // they press it anew
			l = d.signIn(ctx, d.clock.Now())
			d.note(history.Event{What: history.Returned})
			continue
		case left != "":
			d.note(history.Event{What: history.Vanished, Detail: left})
		case ctx.Err() != nil && err != nil:
			d.note(history.Event{What: history.Abandoned})
		case err != nil:
			d.note(history.Event{What: history.Failed, Detail: err.Error()})
		case endsWith(results, voter.ErrNoReceipt):
			d.note(history.Event{What: history.Failed, Detail: voter.ErrNoReceipt.Error()})
		}
		return l, results
	}
}

func endsWith(results []voter.Result, err error) bool {
	return slices.ContainsFunc(results, func(r voter.Result) bool { return errors.Is(r.Err, err) })
}

// awaitReturn waits for a dropout to come back, and reports whether they do.
// One whose time comes after the last close has nothing to come back for.
func (d *device) awaitReturn(ctx context.Context) bool {
	away := d.scenario.Voters.Return
	if away == nil {
		return false
	}
	at := d.clock.Now() + away[0] + d.whims.Float64()*(away[1]-away[0])
	return at < d.scenario.LastClose() && d.clock.Await(ctx.Done(), at)
}

// castAgain starts a second device with every choice changed. It has no wallet to
// hold it back, so only the office keeps it from a second ballot.
func (d *device) castAgain(ctx context.Context) {
	twin := d.newDevice(1)
	twin.twin, twin.config.Choices = true, voter.Choices{}
	for referendum, choice := range d.Choices {
		twin.config.Choices[referendum] = (choice + 1) % len(d.manifest.Referenda[referendum].Options)
	}
	d.devices.Go(func() { newLife(ctx, twin).run() })
}
