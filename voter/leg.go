package voter

import (
	"errors"
	"math"
	"slices"
	"time"

	"referendum/federation"
	"referendum/protocol"
)

const (
	never = time.Duration(math.MaxInt64)

	// dialLimit lets a voter with a round trip of several seconds get through
	// TCP, TLS and the WebSocket upgrade. It delays nobody, because the next
	// server is dialled long before it runs out.
	dialLimit = 15 * time.Second

	// The pause after every server has failed doubles between these two.
	leastPause = 100 * time.Millisecond
	mostPause  = 2 * time.Second
)

var (
	errSilent = errors.New("no answer")
	errHungUp = errors.New("the connection was closed")
)

// A leg keeps one working connection to one of several servers. It dials them
// in order, and while a dial goes unanswered it starts the next one beside it.
// So a dead server costs little time, and a slow voter, whose first dial still
// ends first, is not moved on by mistake.
type leg struct {
	kind    protocol.Leg
	servers []federation.ReplicaID
	out     *outbox

	stagger  time.Duration // how long a dial has before the next one starts
	first    int           // index in servers of the one that last worked
	next     int
	dialAt   time.Duration
	lines    []*line // dials under way, or only the chosen line
	chosen   *line
	failures int // since the leg last got anywhere
}

// A line is one connection of a leg.
type line struct {
	link     Link
	server   int
	dialled  time.Duration
	deadline time.Duration // to be given up at this time, unless it speaks
}

// open starts over, with a dial to the first server.
func (l *leg) open(now time.Duration) {
	l.close()
	l.next, l.dialAt = l.first, now
}

func (l *leg) close() {
	for _, line := range l.lines {
		l.out.close(line.link)
	}
	l.lines, l.chosen, l.dialAt = nil, nil, never
}

func (l *leg) find(link Link) *line {
	for _, line := range l.lines {
		if line.link == link {
			return line
		}
	}
	return nil
}

// choose ends the race in favour of winner.
func (l *leg) choose(winner *line) {
	l.lines = slices.DeleteFunc(l.lines, func(other *line) bool { return other == winner })
	l.close()
	l.lines, l.chosen = []*line{winner}, winner
	l.first, l.next = winner.server, l.after(winner.server)
}

func (l *leg) send(frame []byte) {
	l.out.add(Effect{Action: Send, Link: l.chosen.link, Data: frame})
}

func (l *leg) after(server int) int { return (server + 1) % len(l.servers) }

// drop gives a line up. It returns how long to pause before the next dial,
// which is no time at all until every server has had its turn.
func (l *leg) drop(failed *line) time.Duration {
	l.out.close(failed.link)
	l.lines = slices.DeleteFunc(l.lines, func(other *line) bool { return other == failed })
	if l.chosen == failed {
		l.chosen = nil
	}
	l.failures++
	if l.failures%len(l.servers) != 0 {
		return 0
	}
	rounds := l.failures / len(l.servers)
	return min(leastPause<<min(rounds-1, 8), mostPause)
}

// dial starts the next dial, if one is due and some server has no line yet.
func (l *leg) dial(now time.Duration) {
	if now < l.dialAt {
		return
	}
	l.dialAt = never
	for range l.servers {
		server := l.next
		l.next = l.after(server)
		if !slices.ContainsFunc(l.lines, func(other *line) bool { return other.server == server }) {
			l.add(&line{link: l.out.dial(l.kind, l.servers[server]), server: server, dialled: now}, now)
			return
		}
	}
}

// add starts the clock of a dial, and of the one that will follow it.
func (l *leg) add(dial *line, now time.Duration) {
	dial.deadline, l.lines = now+dialLimit, append(l.lines, dial)
	l.dialAt = now + l.stagger*time.Duration(len(l.lines))
}

// overdue returns a line that has been silent for too long, or nil.
func (l *leg) overdue(now time.Duration) *line {
	for _, line := range l.lines {
		if line.deadline <= now {
			return line
		}
	}
	return nil
}

// deadline is the next time at which the leg has something to do.
func (l *leg) deadline() time.Duration {
	at := l.dialAt
	for _, line := range l.lines {
		at = min(at, line.deadline)
	}
	return at
}
