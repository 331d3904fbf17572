package notices

// Ended reports whether a closed lane will get no further notice, as far as this replica can tell. A leader
// can tell for its office: it has applied what earlier leaders proposed, and proposes none for that lane any more.
func (d *Desk) Ended(lane int) bool { return !d.Clock().Before(d.Until(lane)) && !d.underWay }
