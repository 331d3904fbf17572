package gate

import (
	"math"
	"time"

	"referendum/internal/timing"
)

const (
	// goodStay is how long a voter may always be in hand. On a full link more voters would only wait, and void each other's runs.
	goodStay = 2 * time.Second
	// Where stays are long anyway, as with far relays or batches that fill slowly, they may be usualSlack times the usual.
	usualSlack = 2
	// toldStay is how long one may be in hand, with her handshakes, who only comes to be told that nothing is open.
	toldStay = time.Second
	// Every voter's answer and ballots cross the leader's link, so that fills first, and its own voters
	// add as much again. It allows them only this part of a stay, and so gives way to its followers.
	leaderPart = 0.65
	// One voter speaks for a window of between mostCut and mostRoom times the load that she met.
	mostCut, mostRoom = 0.55, 4

	// No window applies until more than fewestToLimit are in hand, which is above the largest batch.
	fewestToLimit = 256
	// Nor does one until they are pileUp times its size. While an office keeps up, the size stays ahead of that.
	pileUp = 2
	// leastWindow lets an office's doors fill a usual batch, even while its leader has only leaderWindow.
	leastWindow, leaderWindow = 48, 8

	// A window that has held nobody back for so long is forgotten.
	forgetAfter = 10 * time.Second
)

var unlimited = math.Inf(1)

// A Visit is what became of a voter who was in hand.
type Visit struct {
	Load   int // as it was when she got her seat
	Stay   time.Duration
	Served bool // she was sent a receipt
	Told   bool // she was sent a refusal, or the answer to her notice
}

// A window is how many voters the network carries at once. A limit on the rate would not do: most of
// a voter's packets follow a second or a minute after her dial, whereas a window lets one in only when another has left.
//
// Its size goes by one rule: it has room for as many as the server has been serving within an allowed stay.
// So it grows while voters are served sooner than that, whatever the alarm says, and holds a newcomer back only
// if she would have to wait anyway. An alarm is needed only to put it in force.
//
// Stays can also be long for a cause that no window cures. Reviews find that out, and such stays are then allowed.
type window struct {
	size       float64
	inForce    bool
	leads      bool
	unused     time.Duration // since it last held someone back
	alarmLasts time.Duration

	haste float64 // the mean of 1/stay, in seconds, of those lately served. A few who stay very long hardly change it
	usual float64 // the stay, in seconds, that is not of the load's making; zero if none is known to be

	told     int     // since the last tick
	toldRate float64 // a second, of late, while nothing was open

	record
}

// limit returns the most voters that the server should have in hand. It has room for as many as were lately served well,
// or told of the close. Nobody is served after that, so the size alone would stay as small as an overload has left it.
func (w *window) limit() float64 {
	if !w.inForce {
		return unlimited
	}
	proven := max(w.roomFor(w.mostServedWell), w.toldRate*toldStay.Seconds())
	if w.leads {
		return max(w.size, proven, leaderWindow)
	}
	return max(w.size, proven, leastWindow)
}

// holds reports whether the window has just held someone back.
func (w *window) holds() bool { return w.inForce && w.unused < time.Second }

// stay returns the seconds for which those lately served were in hand.
func (w *window) stay() float64 {
	if w.haste == 0 {
		return 0
	}
	return 1 / w.haste
}

// allowed returns the stay, in seconds, at which the window neither grows nor shrinks.
func (w *window) allowed() float64 { return max(w.part()*goodStay.Seconds(), usualSlack*w.usual) }

// part returns how much the server keeps of what a follower would.
func (w *window) part() float64 {
	if w.leads && w.inForce {
		return leaderPart
	}
	return 1
}

// leave takes in a visit. By Little's law, load/stay voters were being served each second meanwhile.
// It goes by the load that the voter met, since by now the window may have another size.
func (w *window) leave(v Visit) {
	if v.Told {
		w.told++
	}
	if !v.Served && v.Stay < timing.LeastBeat { // she was refused, and has not given up for silence
		return
	}
	load, factor := float64(max(v.Load, 1)), mostCut
	weight := 1 / load // so the means are of those who were in hand together
	if v.Served {
		haste := 1 / max(v.Stay, goodStay/mostRoom).Seconds()
		factor = min(max(w.allowed()*haste, mostCut), mostRoom)
		if w.haste == 0 {
			w.haste, w.usual = haste, 1/haste
		}
		if load <= pileUp*w.limit() { // the stay of one who met a pile-up says nothing of the window
			w.haste += weight * (haste - w.haste)
		}
		w.served++
	}
	room := load * factor
	if factor < 1 { // one who was served badly is no reason to let more in
		room = min(room, w.size)
	} else {
		w.servedWell++
	}
	w.size += weight * (room - w.size)
}

// take takes in a tick, and whether it ended in an alarm.
func (w *window) take(seen observation, alarmed bool) {
	load := float64(seen.Load)
	w.leads = seen.Leads
	w.learnUsual(seen.span)
	w.countTold(seen)
	w.alarmLasts -= seen.span
	if alarmed {
		w.alarmLasts = forgetAfter // a full link shows its symptoms only now and then
	}
	if w.alarmLasts > 0 && !w.inForce && load > max(pileUp*w.size, fewestToLimit) {
		w.inForce, w.size = true, max(w.size, fewestToLimit*mostCut)
		w.record = record{mostServedWell: w.mostServedWell, trials: w.trials}
	}
	w.unused += seen.span
	if load+1 >= w.limit() {
		w.unused = 0
	}
	if w.unused >= forgetAfter {
		w.inForce = false
	}
	w.sinceReview += seen.span
	w.sinceTrial += seen.span
	if w.sinceReview >= reviewEvery {
		w.review()
	}
}

// learnUsual follows shorter stays quickly. It follows longer ones slowly, and never in a window, which itself lets them grow.
func (w *window) learnUsual(span time.Duration) {
	const shorter, longer = 3 * time.Second, 6 * time.Second
	switch change := w.stay() - w.usual; {
	case change < 0:
		w.usual += weightOf(span, shorter) * change
	case !w.inForce:
		w.usual += weightOf(span, longer) * change
	}
}

// countTold ignores refusals during the vote, when those of latecomers would widen a window that the line needs narrow.
func (w *window) countTold(seen observation) {
	rate := 0.0
	if seen.Closed {
		rate = float64(w.told) / seen.span.Seconds()
	}
	w.toldRate += weightOf(seen.span, toldStay) * (rate - w.toldRate)
	w.told = 0
}

// weightOf returns the weight of a span of time, in a mean that looks about as far back as memory.
func weightOf(span, memory time.Duration) float64 {
	return 1 - math.Exp(-float64(span)/float64(memory))
}
