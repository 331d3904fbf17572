package door

import (
	"io"
	"slices"
	"testing"
	"time"

	"referendum/federation"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/lab/simulation/world"
	"referendum/internal/node/host"
	"referendum/protocol"
	"referendum/shuffle"
	"referendum/sig"
)

const (
	leader                  = 1
	both   federation.Lanes = 3
)

// town has two offices, each with two lanes.
var town = func() *federationtest.Federation {
	spec := federationtest.Flat(40, 40)
	spec.Referenda = []federation.DraftReferendum{{ID: "rail"}, {ID: "park"}}
	return federationtest.New(spec)
}()

// A porch is the host of one door, and notes what voters and the leader get from it.
type porch struct {
	host.Host
	*Door
	t           *testing.T
	world       *world.World
	heard       map[host.Conn][][]byte
	hungUp      map[host.Conn]bool
	conns       host.Conn
	arriving    bool
	closes      time.Time
	lastTrouble time.Duration
}

// newPorch returns a door of the first office that follows a leader, an hour into the vote.
func newPorch(t *testing.T) *porch {
	p := porchOf(t, 0, 0)
	p.Follow(leader, 1)
	p.Outbox.Take(leader)
	return p
}

func porchOf(t *testing.T, office, replica int) *porch {
	p := &porch{t: t, world: world.New(1, federationtest.Opens.Add(time.Hour)), heard: map[host.Conn][][]byte{}, hungUp: map[host.Conn]bool{}}
	p.closes = p.Wall().Add(time.Hour)
	p.Door = New(Config{
		Host: p, Signer: town.Signer(office, replica), Roll: town.Rolls[office], Closes: func(int) time.Time { return p.closes },
		Outbox: &Outbox{}, Clock: p.world.Wall,
	})
	return p
}

func (p *porch) Now() time.Duration                      { return p.world.Now() }
func (p *porch) Wall() time.Time                         { return p.world.Wall() }
func (p *porch) After(d time.Duration, fn func()) func() { return p.world.After(d, fn) }
func (p *porch) Rand() io.Reader                         { return p.world.NewRand() }
func (p *porch) Reply(c host.Conn, frame []byte)         { p.heard[c] = append(p.heard[c], frame) }
func (p *porch) Hangup(c host.Conn)                      { p.hungUp[c] = true }
func (p *porch) Troubled() time.Duration                 { return p.lastTrouble }
func (p *porch) Room() host.Room                         { return nil }
func (p *porch) StuckDial() time.Duration                { return 0 }
func (p *porch) FailedDial() time.Duration               { return 0 }
func (p *porch) TurnedAway() time.Duration               { return p.lastTrouble }
func (p *porch) Work(work, done func())                  { work(); p.world.After(0, done) }
func (p *porch) Arriving(time.Duration) bool             { return p.arriving }

// joinOf returns the signed join of a voter of the first office.
func joinOf(voter int, lanes federation.Lanes) protocol.Join {
	join := protocol.Join{Lanes: lanes, Offer: shuffle.Offer{Pad: sig.NewExchange([32]byte{1: 1}).Public}}
	join.Sign(town.Manifest, 0, new(town.Credentials[0][voter].Key()))
	return join
}

func (p *porch) connect() host.Conn {
	p.conns++
	p.Connected(p.conns, host.Opening{Accepted: p.Now()})
	return p.conns
}

// come connects, and sends a join.
func (p *porch) come(join protocol.Join) host.Conn {
	conn := p.connect()
	p.Frame(conn, join.Frame())
	return conn
}

// stay has a voter come, and returns their stay as the leader knows it.
func (p *porch) stay(voter int) (host.Conn, []Stay) {
	conn := p.come(joinOf(voter, both))
	return conn, p.expectNotes(Joined)[0].Stays
}

// arrival returns what the leader is told of a join.
func (p *porch) arrival(join protocol.Join) Arrival {
	p.come(join)
	return must.Get(ParseArrival(p.expectNotes(Joined)[0].Body))
}

// expectNotes checks and takes the notes to the leader.
func (p *porch) expectNotes(want ...Kind) []Note {
	p.t.Helper()
	notes := slices.DeleteFunc(p.Outbox.Take(leader), func(n Note) bool { return n.Kind == Troubled || n.Kind == Probe })
	if !slices.EqualFunc(notes, want, func(n Note, kind Kind) bool { return n.Kind == kind }) {
		p.t.Fatalf("the leader got %v, want notes of the kinds %v", notes, want)
	}
	return notes
}

// expectFrames checks and takes the frames to a voter who is still connected.
func (p *porch) expectFrames(conn host.Conn, want ...protocol.Kind) [][]byte {
	p.t.Helper()
	frames := p.heard[conn]
	if p.hungUp[conn] || !slices.EqualFunc(frames, want, func(f []byte, kind protocol.Kind) bool { return f[0] == byte(kind) }) {
		p.t.Fatalf("the voter got %v, want frames of the kinds %v; hung up: %v", frames, want, p.hungUp[conn])
	}
	delete(p.heard, conn)
	return frames
}

// expectRefusal checks the last frame to a voter, and that the door has hung up.
func (p *porch) expectRefusal(conn host.Conn, want protocol.Code) {
	p.t.Helper()
	if !p.hungUp[conn] {
		p.t.Fatalf("the door has not hung up, want: %v", want)
	}
	_, body := protocol.Split(p.heard[conn][len(p.heard[conn])-1])
	refusal, err := protocol.CheckRefusal(town.Manifest, 0, body, nil)
	if err != nil || refusal.Code != want || want.Temporary() != (refusal.RetryAfter > 0) {
		p.t.Fatalf("the voter was told %+v, %v; want: %v", refusal, err, want)
	}
}
