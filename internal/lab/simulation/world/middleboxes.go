package world

// This file has what may stand between voters and servers without cutting them off: a filter, and a carrier's NAT.

import (
	"slices"
	"strconv"
	"time"
)

// A filter loses those of the voters' packets, in both directions, that have more than some bytes of data.
type filter struct {
	most   int
	spared []int
}

// A full packet has mostInPacket bytes of data, and the first of a TLS handshake is full.
const (
	mostInPacket = 1400
	helloSize    = mostInPacket
)

// greetingLimit is how long a server waits for a handshake.
const greetingLimit = 10 * time.Second

// FilterVoters loses every packet between voters and servers that has more than so many bytes of data, until mend is called.
// With a limit of zero, connections are still set up and rings are answered. It spares some addresses, which are on another network.
func (w *World) FilterVoters(most int, spared ...int) (mend func()) {
	w.filter = &filter{most, spared}
	return func() { w.filter = nil }
}

func (l *Link) isFiltered(data int) bool {
	f := l.machine.world.filter
	return f != nil && min(data, mostInPacket) > f.most && !slices.Contains(f.spared, l.client.Address)
}

// filter stops a connection whose next frame cannot pass.
func (l *Link) filter(frame []byte) {
	if l.isFiltered(len(frame)) {
		l.stop()
	}
}

// stall has a dial reach its server, and get no further. The server sees a gap in it only if some data passes.
func (l *Link) stall() {
	w, leavesGap := l.machine.world, !l.isFiltered(1)
	l.dead = true
	w.After(l.client.RoundTrip*3/2, func() {
		p := l.machine.process
		if p == nil {
			return
		}
		accepted := p.Now()
		w.After(greetingLimit, func() { p.noteFailedDial(accepted, leavesGap) })
	})
}

// ShareAddress has servers see some voters' addresses as one.
func (w *World) ShareAddress(addresses ...int) { w.behindNAT = append(w.behindNAT, addresses...) }

// source returns the address that the server sees.
func (l *Link) source() string {
	if slices.Contains(l.machine.world.behindNAT, l.client.Address) {
		return "shared"
	}
	return strconv.Itoa(l.client.Address)
}
