package gate

import "time"

// This file has a window prove that it costs no votes. A trial doubles it, and takes the present stays for
// usual. If they remain so, the window goes on doubling with each stay until it holds nobody back.
// If they grow with the load, or fewer are served, the link is full and the trial is taken back.

const (
	reviewEvery = 10 * time.Second
	// A window goes on trial if it serves only keptUp of those who were lately served well,
	// or stays are still tooLong times what it allows.
	keptUp, tooLong = 0.85, 1.1
	// The second is no reason for a while after a trial has failed. There is one after trialEvery in any case.
	respite, trialEvery = 30 * time.Second, time.Minute
	// Stays that are followed times the usual have grown with the load.
	followed = 1.5
)

// A record is what a window's reviews go by. It counts voters from one review to the next.
type record struct {
	sinceReview, sinceTrial time.Duration
	served, servedWell      float64 // the latter within the allowed stay
	mostServedWell          float64 // of late
	servedBeforeTrial       float64
	onTrial, trialFailed    bool
	trials                  int64
}

func (w *window) review() {
	staysGrew := w.stay() > followed*w.usual
	switch {
	case !w.inForce:
		w.mostServedWell = max(w.servedWell, keptUp*w.mostServedWell)
	case w.onTrial && (staysGrew || w.served < keptUp*w.servedBeforeTrial):
		w.takeTrialBack()
	case w.unused < goodStay && w.isInDoubt():
		w.beginTrial()
	default:
		w.mostServedWell = max(w.mostServedWell, w.servedWell)
		if staysGrew {
			w.usual = 0
		}
	}
	w.served, w.servedWell, w.sinceReview = 0, 0, 0
}

func (w *window) isInDoubt() bool {
	servesFewer := w.served <= keptUp*w.part()*w.mostServedWell
	stillSlow := w.stay() > tooLong*max(w.allowed(), goodStay.Seconds())
	hasRespite := w.trialFailed && w.sinceTrial < respite
	return servesFewer || stillSlow && !hasRespite || w.sinceTrial >= trialEvery
}

func (w *window) beginTrial() {
	w.size, w.usual = usualSlack*w.limit(), w.stay()
	w.onTrial, w.sinceTrial, w.servedBeforeTrial = true, 0, w.served
	w.trials++
}

// takeTrialBack notes that the network carries no more than were served just now, whatever it did earlier.
func (w *window) takeTrialBack() {
	carried := max(w.served, w.servedBeforeTrial)
	w.size, w.usual, w.mostServedWell = min(w.size, w.roomFor(carried)), 0, min(w.mostServedWell, carried)
	w.onTrial, w.trialFailed, w.sinceTrial = false, true, 0
}

// roomFor returns the size that serves so many from one review to the next, at a good stay.
func (w *window) roomFor(served float64) float64 {
	return w.part() * served * goodStay.Seconds() / reviewEvery.Seconds()
}
