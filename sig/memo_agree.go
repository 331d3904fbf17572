package sig

// Confide tells the memo a secret, which makes agreements with its public key
// quicker for the others who share the memo. Their results do not change.
func (m *Memo) Confide(e *Exchange) {
	if m != nil {
		m.secrets.find(e.Public, func() *Exchange { return new(*e) })
	}
}

// AgreeAll is e.AgreeAll(peers), and quicker for those whose secret was confided.
func (m *Memo) AgreeAll(e *Exchange, peers []ExchangeKey) [][32]byte {
	if m == nil {
		return e.AgreeAll(peers)
	}
	var pairs [][2]*Exchange
	var strangers []ExchangeKey
	confided := make([]bool, len(peers))
	for i, peer := range peers {
		if theirs := m.secrets.find(peer, nil); theirs != nil {
			pairs, confided[i] = append(pairs, [2]*Exchange{e, theirs}), true
		} else {
			strangers = append(strangers, peer)
		}
	}
	shared, quick, slow := make([][32]byte, len(peers)), AgreeOpened(pairs), e.AgreeAll(strangers)
	for i := range shared {
		if confided[i] {
			shared[i], quick = quick[0], quick[1:]
		} else {
			shared[i], slow = slow[0], slow[1:]
		}
	}
	return shared
}
