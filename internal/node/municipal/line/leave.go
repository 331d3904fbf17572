package line

// Leave has the line begin nothing more, since its replica is about to stop. It reports whether all that
// it has begun has ended. Whoever is then still waiting loses only a connection, and joins the next leader.
func (l *Line) Leave() (done bool) {
	l.leaving = true
	for _, v := range l.stays {
		if v.state != waiting && v.state != answered && v.state != gone {
			return false
		}
	}
	return len(l.batches) == 0
}
