package shuffle

import (
	"slices"

	"referendum/sig"
)

// A keyring works out what neighbours agreed on, from the secret of either. An
// opened secret is that of its position's public key, so either one gives what an
// honest position computed itself.
type keyring struct {
	public []sig.ExchangeKey
	opened []*sig.Exchange
	agreed map[[2]int][32]byte
}

func newKeyring(public []sig.ExchangeKey) keyring {
	return keyring{public, make([]*sig.Exchange, len(public)), make(map[[2]int][32]byte, len(public)*reach)}
}

// openAll opens the pad secrets in some members' parts. It returns the positions whose secret is
// not that of their key.
func (k *keyring) openAll(members Positions, parts []part) (wrong Positions) {
	wrong.size = members.size
	positions := slices.Collect(members.All())
	secrets := make([][32]byte, len(positions))
	for i, position := range positions {
		secrets[i] = parts[position].opening.pad
	}
	pairs := sig.NewExchanges(secrets)
	for i, position := range positions {
		if k.opened[position] = &pairs[i]; pairs[i].Public != k.public[position] {
			wrong.add(position)
		}
	}
	return wrong
}

func ascending(a, b int) [2]int { return [2]int{min(a, b), max(a, b)} }

// agreement returns what agreeAll found. It reports false if neither key was open.
func (k *keyring) agreement(a, b int) ([32]byte, bool) {
	agreed, ok := k.agreed[ascending(a, b)]
	return agreed, ok
}

// agreeAll works out each agreement once. That is most of the cost of a blame.
func (k *keyring) agreeAll() {
	var positions [][2]int
	var pairs [][2]*sig.Exchange
	for position, own := range k.opened {
		if own == nil {
			k.agreeWithUnopened(position)
			continue
		}
		for _, other := range neighbours(position, len(k.opened)) {
			if other > position && k.opened[other] != nil {
				positions, pairs = append(positions, ascending(position, other)), append(pairs, [2]*sig.Exchange{own, k.opened[other]})
			}
		}
	}
	for i, agreed := range sig.AgreeOpened(pairs) {
		k.agreed[positions[i]] = agreed
	}
}

// agreeWithUnopened uses the secrets of a position's neighbours. A roster holds no
// key of small order, so each gives an agreement.
func (k *keyring) agreeWithUnopened(position int) {
	var others []int
	var secrets []*sig.Exchange
	for _, other := range neighbours(position, len(k.opened)) {
		if k.opened[other] != nil {
			others, secrets = append(others, other), append(secrets, k.opened[other])
		}
	}
	for i, agreed := range sig.AgreeEach(secrets, k.public[position]) {
		k.agreed[ascending(position, others[i])] = agreed
	}
}
