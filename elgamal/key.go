package elgamal

import (
	"fmt"
	"slices"
	"sync"

	"referendum/internal/base/bulk"
	"referendum/internal/base/group"
	"referendum/sig"
	"referendum/wire"
)

// MaxChoices is the most choices that a question has, "no answer" included.
const MaxChoices = 33

// Scope names the question that keys are for. No two scopes share a key.
func Scope(manifest [32]byte, office, referendum int) sig.Digest {
	return sig.Hash(manifest, "key scope", wire.AppendU32(wire.AppendU32(nil, office), referendum))
}

// A Side is one of the two that it takes to decrypt.
type Side uint8

// The sides.
const (
	Office  Side = 0
	Holders Side = 1
)

// String returns the side as the owner of something.
func (s Side) String() string {
	if s == Office {
		return "the office's"
	}
	return "the holders'"
}

// A Part is one side's point for each choice, with a proof that it knows their
// logarithms. Without that, the later side could cancel the earlier one's points.
type Part []byte

// PartSize is the length of a part for so many choices.
func PartSize(choices int) int { return choices*size + proofSize(choices) }

// A SecretPart is the logarithms of a Part. It is safe for concurrent use.
type SecretPart struct {
	context sig.Digest
	seed    sig.Digest
	secrets []number
	points  []byte
}

func partContext(scope sig.Digest, side Side, choices int) sig.Digest {
	return sig.Hash(scope, "key part", []byte{byte(side), byte(choices)})
}

// Derive returns the part that a lasting secret gives for one question and side.
// The number of choices is from 1 to MaxChoices.
func Derive(secret [32]byte, scope sig.Digest, side Side, choices int) *SecretPart {
	p := &SecretPart{context: partContext(scope, side, choices), secrets: make([]number, choices)}
	p.seed = sig.Hash(p.context, "key seed", secret[:])
	for j := range p.secrets {
		p.secrets[j] = group.HashNumber(p.seed, "key secret", []byte{byte(j)})
		p.points = group.AppendPoints(p.points, group.TimesBase(&p.secrets[j]))
	}
	return p
}

// Public returns what the side publishes.
func (p *SecretPart) Public() Part {
	return p.appendProof(slices.Clone(p.points), possession(p.context, p.points), nil)
}

func possession(context sig.Digest, points []byte) sig.Digest {
	return sig.Hash(context, "key possession", points)
}

// A checkedPart is a Part whose proof is true.
type checkedPart struct {
	context sig.Digest
	whole   Part
	encoded []byte // the points alone
	points  []*point
}

func checkPart(scope sig.Digest, side Side, choices int, part Part) (checkedPart, error) {
	if choices >= 1 && choices <= MaxChoices && len(part) == PartSize(choices) {
		p := checkedPart{context: partContext(scope, side, choices), whole: slices.Clone(part)}
		p.encoded = p.whole[:choices*size]
		var ok bool
		if p.points, ok = group.DecodePoints(p.encoded); ok && proofHolds(part[choices*size:], possession(p.context, p.encoded), p.points, nil, nil) {
			return p, nil
		}
	}
	return checkedPart{}, fmt.Errorf("%v part of the key is %w", side, ErrFalse)
}

// A Key is what one office's ballots in one referendum are encrypted to. It is safe
// for concurrent use.
type Key struct {
	id     sig.Digest
	parts  [2]checkedPart // by side
	points []*bulk.Fixed  // the Yⱼ
	// shared returns the points in every ballot's equations: G, the Yⱼ and the generators.
	shared func() []bulk.Encoded
}

// NewKey verifies both parts and adds them up.
func NewKey(scope sig.Digest, choices int, office, holders Part) (*Key, error) {
	k := new(Key)
	for side, part := range []Part{Office: office, Holders: holders} {
		var err error
		if k.parts[side], err = checkPart(scope, Side(side), choices, part); err != nil {
			return nil, err
		}
	}
	for j := range choices {
		k.points = append(k.points, bulk.NewFixed(new(point).Add(k.parts[Office].points[j], k.parts[Holders].points[j])))
	}
	k.shared = sync.OnceValue(func() (encoded []bulk.Encoded) {
		for _, p := range slices.Concat([]*bulk.Fixed{bulk.Base}, k.points, generators(choices)) {
			encoded = append(encoded, group.Encode(p.Point))
		}
		return encoded
	})
	k.id = sig.Hash(scope, "key", k.parts[Office].encoded, k.parts[Holders].encoded)
	return k, nil
}

// ID covers the scope and both parts. A ballot is true only for its key's ID.
func (k *Key) ID() sig.Digest { return k.id }

// Part returns one side's part, which the caller must not change.
func (k *Key) Part(side Side) Part { return k.parts[side].whole }

// Choices returns the number of choices.
func (k *Key) Choices() int { return len(k.points) }

// Lodged returns the key for ballots that are lodged. It has the same points, so both kinds
// add up to one sum. Its ID is another, so a ballot that was shown in a run cannot be lodged,
// nor a lodged one be cast in a run.
func (k *Key) Lodged() *Key {
	lodged := *k
	lodged.id = sig.Hash(k.id, "lodged key")
	return &lodged
}
