package gate

import (
	"net"
	"time"
)

// An observation is what one tick has shown. Its Passed is of that tick alone.
type observation struct {
	span              time.Duration
	accepted, dropped int
	State
	symptoms
}

// A watch turns the running counts of the kernel and the server into observations.
type watch struct {
	busy time.Time // when many voters last came

	// Since the last observation.
	since                time.Time
	accepted, turnedAway int
	probes               []probe // oldest first

	// As of then.
	passed int64
	drops  uint32
	links  map[net.Conn]traffic

	// dropsAcks is set if the kernel counts a drop for each connection: the bare
	// acknowledgement that it discards while it waits for the ClientHello.
	dropsAcks bool
}

// A probe is a new connection that will be looked at for losses.
type probe struct {
	conn *net.TCPConn
	at   time.Time
}

// traffic is what the kernel knows of a connection.
type traffic struct {
	sent, lost, received uint32 // packets
	gaps                 bool   // some came out of order, as they do after a loss
	queue                time.Duration
}

func (w *watch) arrived(conn *net.TCPConn, now time.Time) {
	if w.accepted++; w.accepted <= probesPerTick {
		w.probes = append(w.probes, probe{conn, now})
	}
}

func (w *watch) observe(port *port, config Config, now time.Time, share float64) observation {
	seen := observation{span: now.Sub(w.since), accepted: w.accepted, State: config.State()}
	seen.Passed, w.passed = seen.Passed-w.passed, seen.Passed
	seen.dropped = w.countDropped(port.drops(), share)
	seen.queue, seen.packets = w.busiestLink(config.Links())
	for ; len(w.probes) > 0 && now.Sub(w.probes[0].at) >= probeAge; w.probes = w.probes[1:] {
		seen.dials.all++
		if t := trafficOf(w.probes[0].conn); t.lost > 0 || t.gaps { // one that has ended did well
			seen.dials.bad++
		}
	}
	w.since, w.accepted, w.turnedAway = now, 0, 0
	return seen
}

func (w *watch) countDropped(total uint32, share float64) int {
	drops, connections := int(total-w.drops), w.accepted+w.turnedAway
	w.drops = total
	switch {
	case share == 1:
		w.dropsAcks = w.dropsAcks || connections > 0 && 2*drops >= connections
		return 0
	case w.dropsAcks:
		drops = max(drops-connections, 0)
	}
	return drops + w.turnedAway
}

func (w *watch) busiestLink(links []net.Conn) (queue time.Duration, packets count) {
	before, most := w.links, uint32(0)
	w.links = make(map[net.Conn]traffic, len(links))
	for _, link := range links {
		now := trafficOf(link)
		last, known := before[link]
		if w.links[link] = now; !known || now.sent <= last.sent {
			continue
		}
		if all := now.sent - last.sent + now.received - last.received; all > most {
			most, queue, packets = all, now.queue, count{int(now.sent - last.sent), int(now.lost - min(last.lost, now.lost))}
		}
	}
	return queue, packets
}
