package mixer

// SignAnew drops the office's signatures of the batches that the holders have yet to record. One of
// its keys has been replaced, so they may refuse those. The next round of each job gets new ones.
func (x *Mixer) SignAnew() {
	for _, q := range x.queues {
		for _, j := range q.jobs {
			if j.records == nil {
				j.shown = nil
			}
		}
	}
}
