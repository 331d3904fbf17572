package shuffle

import (
	"slices"

	"referendum/sig"
)

// A keyring works out what neighbours agreed on, from the secret of either. An
// opened secret is that of its place's public key, so either one gives what an
// honest place computed itself.
type keyring struct {
	public []sig.ExchangeKey
	opened []*sig.Exchange
	agreed map[[2]int][32]byte
}

func newKeyring(public []sig.ExchangeKey) keyring {
	return keyring{public, make([]*sig.Exchange, len(public)), make(map[[2]int][32]byte, len(public)*reach)}
}

// openAll opens the pad secrets in some members' parts. It returns the places whose secret is
// not that of their key.
func (k *keyring) openAll(members Places, parts []part) (wrong Places) {
	wrong.size = members.size
	places := slices.Collect(members.All())
	secrets := make([][32]byte, len(places))
	for i, place := range places {
		secrets[i] = parts[place].opening.pad
	}
	pairs := sig.NewExchanges(secrets)
	for i, place := range places {
		if k.opened[place] = &pairs[i]; pairs[i].Public != k.public[place] {
			wrong.add(place)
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
	var places [][2]int
	var pairs [][2]*sig.Exchange
	for place, own := range k.opened {
		if own == nil {
			k.agreeWithUnopened(place)
			continue
		}
		for _, other := range neighbours(place, len(k.opened)) {
			if other > place && k.opened[other] != nil {
				places, pairs = append(places, ascending(place, other)), append(pairs, [2]*sig.Exchange{own, k.opened[other]})
			}
		}
	}
	for i, agreed := range sig.AgreeOpened(pairs) {
		k.agreed[places[i]] = agreed
	}
}

// agreeWithUnopened uses the secrets of a place's neighbours. A roster holds no
// key of small order, so each gives an agreement.
func (k *keyring) agreeWithUnopened(place int) {
	var others []int
	var secrets []*sig.Exchange
	for _, other := range neighbours(place, len(k.opened)) {
		if k.opened[other] != nil {
			others, secrets = append(others, other), append(secrets, k.opened[other])
		}
	}
	for i, agreed := range sig.AgreeEach(secrets, k.public[place]) {
		k.agreed[ascending(place, others[i])] = agreed
	}
}
