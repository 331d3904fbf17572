package gate

// Drops counts dropped dials by what held up the lobby.
type Drops struct {
	Network    int64 // the window, the brake or a queue on the link
	Line       int64 // the server's part of the leader's line
	Processors int64
}

// A Report says what a gate has done so far, and why.
type Report struct {
	Dropping float64 // the share of dials that are dropped now
	Dropped  Drops
	Alarms   Alarms
	Trials   int64 // of a wider window
}

// Report is for the metrics.
func (g *Gate) Report() Report {
	g.mu.Lock()
	defer g.mu.Unlock()
	return Report{Dropping: 1 - g.share, Dropped: g.dropped, Alarms: g.alarm.raised, Trials: g.window.trials}
}

func (g *Gate) countDrops(seen observation) {
	switch dials := int64(seen.dropped); {
	case g.holds(), g.valve.holds():
		g.dropped.Network += dials
	case seen.HasPart:
		g.dropped.Line += dials
	default:
		g.dropped.Processors += dials
	}
}
