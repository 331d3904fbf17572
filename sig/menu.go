package sig

// MenuOptions is how many options a [Menu] has.
const MenuOptions = 8

// A Menu signs the number of an option with nothing but SHA-256. Each option has
// a secret, and the public key is the root of a Merkle tree over them. A signature
// shows one secret and its path, and tells nothing of the others.
//
// The value is the scope, which covers all that the key is for.
type Menu [32]byte

const (
	purposeOptionSecret Purpose = "option secret"
	purposeOptionNode   Purpose = "option node"
	purposeOptionRoot   Purpose = "option root"
)

// A node is half a hash, so that a secret and its path fill a Signature. Forging
// one takes a second preimage, which is about as hard as hitting a token's tag.
// Nodes are numbered as in a heap.
type node [16]byte

// Public returns the public key of a secret seed.
func (m Menu) Public(seed [32]byte) PublicKey { return m.keyOf(0, m.Sign(seed, 0)) }

// Sign signs an option below MenuOptions.
func (m Menu) Sign(seed [32]byte, option int) (s Signature) {
	secret := m.secret(seed, option)
	filled := copy(s[:], secret[:])
	for n := MenuOptions + option%MenuOptions; n > 1; n /= 2 {
		sibling := m.node(seed, n^1)
		filled += copy(s[filled:], sibling[:])
	}
	return s
}

// Verify reports whether s is k's signature of an option.
func (m Menu) Verify(k PublicKey, option int, s Signature) bool {
	return 0 <= option && option < MenuOptions && m.keyOf(option, s) == k
}

func (m Menu) secret(seed [32]byte, option int) node {
	return m.hash(purposeOptionSecret, option, seed[:])
}

func (m Menu) node(seed [32]byte, n int) node {
	if n >= MenuOptions {
		secret := m.secret(seed, n-MenuOptions)
		return m.hash(purposeOptionNode, n, secret[:])
	}
	left, right := m.node(seed, 2*n), m.node(seed, 2*n+1)
	return m.hash(purposeOptionNode, n, append(left[:], right[:]...))
}

// keyOf returns the only key whose signature of an option s can be.
func (m Menu) keyOf(option int, s Signature) PublicKey {
	const size = len(node{})
	n := MenuOptions + option
	own := m.hash(purposeOptionNode, n, s[:size])
	for path := s[size:]; ; path = path[size:] {
		var pair [2 * size]byte
		copy(pair[n%2*size:], own[:])
		copy(pair[(n^1)%2*size:], path[:size])
		if n /= 2; n == 1 {
			return Hash(m, purposeOptionRoot, pair[:])
		}
		own = m.hash(purposeOptionNode, n, pair[:])
	}
}

func (m Menu) hash(purpose Purpose, number int, data []byte) node {
	digest := Hash(m, purpose, []byte{byte(number)}, data)
	return node(digest[:])
}
