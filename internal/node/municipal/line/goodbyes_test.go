package line

// KnowsTheAnswered reports whether the set that watchGoodbyes walks has just the connected voters who have all their answers.
func (l *Line) KnowsTheAnswered() bool {
	count := 0
	for _, v := range l.stays {
		if v.state == answered {
			if count++; !l.goodbyes.answered[v] {
				return false
			}
		}
	}
	return count == len(l.goodbyes.answered)
}
