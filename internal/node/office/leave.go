package office

// Leave prepares a stop in good order, and reports whether no voter would now have to cast again.
// It is called again and again, so it also reaches a line that has begun meanwhile.
func (n *Node) Leave() (done bool) {
	switch m := n.municipal; {
	case m == nil:
		return true
	case m.line != nil:
		return m.line.Leave()
	default:
		return !m.door.HasBallotsInHand()
	}
}

// SendVotersOn tells each voter here to try another door at once, and the next leader how many to expect.
func (n *Node) SendVotersOn() {
	m := n.municipal
	if m == nil {
		return
	}
	if m.line != nil {
		m.line.Bequeath()
	}
	m.door.Leave()
}
