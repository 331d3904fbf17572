package lodging

import (
	"crypto/aes"
	"crypto/cipher"
	"slices"

	"referendum/internal/base/bulk"
	"referendum/internal/base/group"
	"referendum/internal/base/must"
	"referendum/sig"
)

// A Parcel is a content that is wrapped for the key K:
//
//	C ‖ E ‖ the encrypted content ‖ R ‖ z
//
// E is e·G, and hashes of e·K give the cipher's key and the blinder of C, which commits to
// the content's face. R and z are the maker's proof: a Schnorr signature by e of the
// parcel's owner and of all that precedes it.
type Parcel []byte

const (
	parcelHead     = 2 * group.Size
	makersProof    = 2 * group.Size
	parcelOverhead = parcelHead + makersProof
)

// A Stub is a parcel's C and its hash. Nothing else is published of a sound parcel,
// so the public record links nobody, even for someone who has learnt the keys.
type Stub [2 * group.Size]byte

// Stub returns the parcel's stub.
func (p Parcel) Stub() (s Stub) {
	hash := sig.Hash(sig.Digest{}, "parcel", p)
	copy(s[:group.Size], p)
	copy(s[group.Size:], hash[:])
	return s
}

func (p Parcel) commitment() bulk.Encoded { return bulk.Encoded(p) }
func (p Parcel) ephemeral() []byte        { return p[group.Size:parcelHead] }
func (p Parcel) encrypted() []byte        { return p[parcelHead : len(p)-makersProof] }

// A layer is one kind of parcel in one lane: envelopes or deposits.
type layer struct {
	scope    sig.Digest
	public   Key
	key      *bulk.Fixed
	size     int                         // of every content
	face     func(content []byte) []byte // what a mix publishes of a content
	faceSize int
}

// An input names a parcel. The owner of a deposit is a credential, and that of an envelope is zero.
type input struct {
	owner sig.PublicKey
	stub  Stub
}

// An opening is what a parcel decrypts to.
type opening struct {
	content, face  []byte
	value, blinder group.Number
}

// wrap hashes the content into e, so one seed never encrypts two contents with the same stream.
func (l *layer) wrap(seed [32]byte, owner sig.PublicKey, content []byte) Parcel {
	e := group.HashNumber(l.scope, "parcel secret", seed[:], owner[:], content)
	points := bulk.CombineSecret([]bulk.Multiple{group.Times(&e, bulk.Base)}, []bulk.Multiple{group.Times(&e, l.key)})
	ephemeral, shared := points[0][:], points[1][:]
	key := l.cipherKey(owner, ephemeral, shared)
	o := l.opening(key, content)
	committed := bulk.CombineSecret(commitment(&o.value, &o.blinder))[0]
	return l.sign(&e, owner, slices.Concat(committed[:], ephemeral, crypt(key, content)))
}

// sign appends the maker's proof.
func (l *layer) sign(e *group.Number, owner sig.PublicKey, body []byte) Parcel {
	nonce := group.HashNumber(l.scope, "parcel nonce", e.Bytes(), owner[:], body)
	body = group.AppendAll(body, bulk.CombineSecret([]bulk.Multiple{group.Times(&nonce, bulk.Base)}))
	return appendResponse(body, &nonce, l.makersChallenge(owner, body), e)
}

func (l *layer) makersChallenge(owner sig.PublicKey, signed []byte) *group.Number {
	return new(group.HashNumber(l.scope, "parcel made", owner[:], signed))
}

// sized must hold before any other method is given the parcel.
func (l *layer) sized(p Parcel) bool { return len(p) == l.size+parcelOverhead }

func (l *layer) fits(p Parcel, stub Stub) bool { return l.sized(p) && p.Stub() == stub }

// made reports whether the makers' proofs of all the parcels are true: R = z·G − c·E.
func (l *layer) made(inputs []input, parcels []Parcel) bool {
	q := newEquations()
	for i, p := range parcels {
		var z [1]group.Number
		signed := p[:len(p)-group.Size]
		if !group.DecodeNumbers(z[:], p[len(signed):]) {
			return false
		}
		atE, atR := q.include(p.ephemeral()), q.include(signed[len(signed)-group.Size:])
		q.begin(atR).plus(&z[0], atG).plus(negative(l.makersChallenge(inputs[i].owner, signed)), atE)
	}
	return q.hold()
}

// forged says for each parcel whether its maker's proof is false.
func (l *layer) forged(inputs []input, parcels []Parcel) []bool {
	if l.made(inputs, parcels) {
		return make([]bool, len(parcels))
	}
	if len(parcels) == 1 {
		return []bool{true}
	}
	half := len(parcels) / 2
	return append(l.forged(inputs[:half], parcels[:half]), l.forged(inputs[half:], parcels[half:])...)
}

// decrypt opens a parcel, given e·K. The parcel is sound if the opening gives its C.
func (l *layer) decrypt(owner sig.PublicKey, p Parcel, shared []byte) opening {
	key := l.cipherKey(owner, p.ephemeral(), shared)
	return l.opening(key, crypt(key, p.encrypted()))
}

// unlock decrypts a parcel, and makes that test.
func (l *layer) unlock(owner sig.PublicKey, p Parcel, shared []byte) (o opening, sound bool) {
	o = l.decrypt(owner, p, shared)
	return o, bulk.CombineSecret(commitment(&o.value, &o.blinder))[0] == p.commitment()
}

func (l *layer) opening(key sig.Digest, content []byte) opening {
	face := l.face(content)
	return opening{content, face, l.value(face), group.HashNumber(key, "parcel blinder")}
}

func (l *layer) value(face []byte) group.Number {
	return group.HashNumber(l.scope, "parcel face", face)
}

func (l *layer) cipherKey(owner sig.PublicKey, ephemeral, shared []byte) sig.Digest {
	return sig.Hash(l.scope, "parcel key", owner[:], ephemeral, shared)
}

// crypt needs no tag, because the maker's proof covers the encrypted text.
func crypt(key sig.Digest, text []byte) []byte {
	key = sig.Hash(key, "parcel stream")
	out := make([]byte, len(text))
	cipher.NewCTR(must.Get(aes.NewCipher(key[:])), make([]byte, aes.BlockSize)).XORKeyStream(out, text)
	return out
}
