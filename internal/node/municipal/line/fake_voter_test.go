package line_test

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/cockroachdb/datadriven"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/cheat"
	"referendum/internal/node/municipal/door"
	"referendum/protocol"
	"referendum/record"
	"referendum/shuffle"
	"referendum/shuffle/shuffletest"
)

// A voter is one connection and its door, with a real member of the shuffle.
type voter struct {
	*office
	number, door int
	lanes        federation.Lanes
	roundTrip    time.Duration
	delay        time.Duration // of each answer
	thin         bool
	sentBy       time.Duration // when its last answer is through, if its line is thin
	fails        string
	asked        time.Time
	waited       time.Duration

	connected bool
	stay      door.Stay
	arrival   []byte // its last join
	seat      *shuffletest.Seat
	cheat     *cheat.Cheat
	run       *run // the last that it was invited to, unless it has been let go
	answered  *run // set from its answer until it hears the end
	unsure    bool // it has answered a run
}

// join has voters arrive. One who is connected already comes with a second device.
//
//	every=D     one after another, where otherwise all come at once
//	lanes=(N,…) and not all of them
//	door=N      and not the leader's
//	rtt=D       the round trip that the door measured, where otherwise it is 20 ms
//	delay=D     what each answer takes, if not that round trip
//	thin          a join waits behind the answer before it
//	asked=T     the time on their tickets, if not now
//	waited=D    how long the door believes them to have waited
//	fails=HOW   "answer" to go silent for good once invited or asked to lodge, "jam" to send a false vector, "next" to make no next offer, "signature" to be forged
func (o *office) join(c command) {
	for i, number := range c.voters() {
		v := &voter{
			office: o, number: number, door: c.number("door"), fails: first(c.values("fails")), waited: c.duration("waited"),
			lanes:     cmp.Or(o.Manifest.Offices[0].LanesOf(parseAll(c.values("lanes"), strconv.Atoi)...), o.Manifest.Offices[0].Lanes()),
			roundTrip: cmp.Or(c.duration("rtt"), 20*time.Millisecond),
		}
		after := time.Duration(i) * c.duration("every")
		v.delay, v.asked = cmp.Or(c.duration("delay"), v.roundTrip), federationtest.Opens.Add(cmp.Or(c.duration("asked"), o.Now()+after))
		v.thin = slices.ContainsFunc(c, func(arg datadriven.CmdArg) bool { return arg.Key == "thin" })
		o.voters[number] = v
		if after > 0 {
			o.turn(after, v.join)
		} else {
			o.After(0, v.join) // a crowd comes in one turn
		}
	}
	o.turn(time.Nanosecond, func() {})
}

// newSeat returns stakes and a pad key that no join has had.
func (v *voter) newSeat() *shuffletest.Seat {
	seat := shuffletest.NewBatch(shuffletest.Config{Federation: v.Federation, Voters: []int{v.number - 1}, Seed: v.Rand.Uint64(), Memo: v.memo}).Seats[0]
	seat.Wants = v.lanes
	seat.Join()
	return seat
}

func (v *voter) join() {
	v.seat = v.newSeat()
	a := door.Arrival{Voter: v.number - 1, RoundTrip: v.roundTrip, Began: v.Wall().Add(-v.waited).UnixMilli(), Join: protocol.Join{
		Lanes: v.lanes, Offer: v.seat.Offer(), Waited: v.waited, Ticket: protocol.Ticket{Asked: v.asked.UnixMilli()}, Unsure: v.unsure,
	}}
	if v.answered != nil {
		a.Term = v.answered.Term
	}
	a.Sign(v.Manifest, 0, &v.seat.Credential)
	if v.fails == "signature" {
		a.Signature[0]++
	}
	v.connected, v.stay, v.stays = true, door.Stay(len(v.stays)), append(v.stays, v)
	v.arrival = a.Encode()
	v.post(door.Joined, v.arrival)
}

// copyJoins has the join of some voters' first devices come by a second door, on a connection that they have given up.
func (o *office) copyJoins(c command) {
	for _, number := range c.voters() {
		v := *o.stays[slices.IndexFunc(o.stays, func(v *voter) bool { return v.number == number })]
		v.connected, v.door, v.stay, o.stays = true, c.number("door"), door.Stay(len(o.stays)), append(o.stays, &v)
		v.fails = "answer"
		o.turn(0, func() { v.post(door.Joined, v.arrival) })
	}
}

func (v *voter) joinAgain() {
	v.connected, v.run, v.waited = false, nil, v.Wall().Sub(v.asked)
	if v.fails == "" || v.fails == "next" {
		v.waited += max(v.sentBy-v.Now(), 0)
		v.inTerm(max(v.sentBy-v.Now(), 0)+v.roundTrip, v.join)
	}
}

func (v *voter) leave(how string) {
	v.connected = false
	v.post(door.Left, []byte(how))
}

func (v *voter) post(kind door.Kind, body []byte) {
	v.line.Note(v.door, door.Note{Kind: kind, Stays: []door.Stay{v.stay}, Body: body})
}

func (v *voter) answer(frame []byte) {
	if v.cheat != nil {
		frame = v.cheat.Outgoing(frame)
	}
	if v.thin {
		v.sentBy = v.Now() + v.delay
	}
	if stay := v.stay; v.fails != "answer" {
		v.inTerm(v.delay, func() {
			if v.connected && v.stay == stay {
				v.post(door.Answered, frame)
			}
		})
	}
}

// deliver does what a door does with the leader's note.
func (o *office) deliver(at int, note door.Note) {
	if note.Kind == door.Drain {
		o.inTerm(hop, func() { o.line.Note(at, door.Note{Kind: door.Drained, Body: note.Body}) })
	}
	if note.Kind == door.Confirm {
		signed := o.Signer(0, at).Statement(protocol.PurposeConfirmation, note.Body)
		o.inTerm(hop, func() { o.line.Note(at, door.Note{Kind: door.Confirmed, Body: signed.Append(nil)}) })
	}
	if note.Kind == door.Report {
		o.inTerm(hop, func() { o.line.Note(at, door.Note{Kind: door.Troubled, Body: o.trouble.Encode(o.Now())}) })
	}
	for _, stay := range note.Stays {
		v := o.stays[stay]
		o.insist(v.door == at, "a note goes to the voter's own door")
		switch {
		case !v.connected || v.stay != stay:
		case note.Kind == door.Restart:
			o.story.tellOf(v.number, "told to join again")
			v.joinAgain()
		default:
			if v.connected = note.Kind != door.Dismiss; !v.connected && v.answered == nil {
				v.run = nil
			}
			v.hear(note.Body)
		}
	}
}

func (v *voter) hear(frame []byte) {
	switch kind, body := protocol.Split(frame); kind {
	case protocol.KindLodge:
		sent := protocol.Lodgements{Lanes: must.Get(protocol.ParseLodge(body)).Lanes}
		for lane := range sent.Lanes.All() {
			sent.Each = append(sent.Each, v.lodgement(v.number-1, lane))
		}
		v.insist(v.answered == nil || v.answered.ended, "a voter who has answered is not asked to lodge before that run has ended")
		v.unsure = true
		v.answer(sent.Frame())
	case protocol.KindLodged:
		receipt, how := must.Get(protocol.ParseLodged(body)), "lodged"
		if receipt.Position == record.Held {
			how = "held"
		}
		v.story.tellOf(v.number, "%s in lane %d", how, receipt.Referendum)
	case protocol.KindInvitation:
		v.invited(must.Get(shuffle.ParseRoster(v.Manifest, body, v.memo)))
		if v.fails == "jam" {
			v.cheat = cheat.New(v.Manifest, 0, v.seat.Credential, shuffle.WrongVector)
		}
		v.answerTo(body)
	case protocol.KindReceipts:
		v.story.tellOf(v.number, "served by %s", v.runs[must.Get(protocol.ParseReceipts(body)).Run].name)
		v.lanes, v.answered = v.lanes&^v.box.Spent(v.number-1), nil
	case protocol.KindVoid:
		v.story.tellOf(v.number, "told that %s gave them nothing", v.answered.name)
		v.run, v.answered = nil, nil
	case protocol.KindRefusal:
		refusal, where := must.Get(protocol.CheckRefusal(v.Manifest, 0, body, v.memo)), ""
		if len(v.Manifest.Referenda) > 1 && refusal.Referenda != nil {
			where = fmt.Sprint(" in lanes ", refusal.Referenda)
		}
		v.story.tellOf(v.number, "refused%s: %v", where, refusal.Code)
	}
}

func (v *voter) answerTo(invitation []byte) {
	body, _, err := v.seat.Answer(invitation, v.lanes)
	must.Do(err)
	answer := protocol.Answer{Body: body}
	if v.fails != "next" {
		v.seat = v.newSeat()
		answer.Next = new(v.seat.Offer())
	}
	v.answered, v.unsure = v.run, true
	v.answer(answer.Frame())
}

func (v *voter) invited(roster *shuffle.Roster) {
	r := v.runs[roster.Run]
	if r == nil {
		r = &run{Roster: roster, name: fmt.Sprintf("run %c", 'A'+len(v.runs))}
		v.runs[roster.Run] = r
		for _, pad := range roster.Pads {
			v.insist(!v.seated[pad], "a pad key is seated once")
			v.seated[pad] = true
		}
	}
	for _, device := range v.stays {
		v.insist(device.number != v.number || device.run == nil || device.run.ended, "a credential is in one run at a time")
	}
	v.insist(v.answered == nil || v.answered.ended, "a voter who has answered is not seated again before that run has ended")
	v.run = r
	if len(v.Manifest.Referenda) > 1 {
		v.story.tellOf(v.number, "invited to %s, in lanes %v", r.name, slices.Collect(r.Lanes.All()))
	} else {
		v.story.tellOf(v.number, "invited to %s", r.name)
	}
}
