package shuffle

import (
	"cmp"
	"fmt"
	"slices"

	"referendum/federation"
	"referendum/sig"
	"referendum/wire"
)

// OpeningSize is the length of what [Member.Opening] returns.
const OpeningSize = 2 + elementSize + 32

// An opening needs no signature: only a join's owner knows its keys' secrets.
type opening struct {
	place int
	pad   element
	mail  [32]byte
}

func (o opening) append(b []byte) []byte {
	mail := sig.Clamp(o.mail) // the one spelling that evidence may hold
	return append(o.pad.append(wire.AppendU16(b, o.place)), mail[:]...)
}

func readOpening(r *wire.Reader) opening {
	o := opening{place: r.U16(), pad: readElement(r)}
	if r.Fill(o.mail[:]); sig.Clamp(o.mail) != o.mail {
		r.Fail("a mail secret is not clamped")
	}
	return o
}

// keys returns the opened keys, and reports whether they are the join's.
func (o opening) keys(join *Join) (pad, mail sig.Exchange, ok bool) {
	pad, mail = padKey(join.Credential, o.pad), sig.NewExchange(o.mail)
	return pad, mail, pad.Public == join.Pad && mail.Public == join.Mail
}

// evidence is everything that was said in a run. Each slice is by place, and
// holds nil where there is nothing.
type evidence struct {
	roster   *Roster
	commits  []*Commit
	vectors  []*Vector
	openings []*opening
	spoilt   []*keyItem
}

func newEvidence(r *Roster) evidence {
	return evidence{r, make([]*Commit, r.Size), make([]*Vector, r.Size), make([]*opening, r.Size), make([]*keyItem, r.Size)}
}

// placesOf returns the places at which there is an item.
func placesOf[T any](items []*T) Places {
	s := Places{size: len(items)}
	for place, item := range items {
		if item != nil {
			s.add(place)
		}
	}
	return s
}

func (e *evidence) listOf(committed Places) list {
	return newList(e.roster.Run, committed, func(place int) sig.Digest { return e.commits[place].VectorHash })
}

func (e *evidence) commitClaim(place int) (sig.Digest, sig.Signature) {
	return e.commits[place].digest(), e.commits[place].Signature
}

func (e *evidence) vectorClaim(place int) (sig.Digest, sig.Signature) {
	return e.vectors[place].digest(e.commits[place].VectorHash), e.vectors[place].Signature
}

// forgers returns those of the places whose claim their credential did not sign.
func (e *evidence) forgers(places Places, claim func(place int) (sig.Digest, sig.Signature)) []int {
	var batch sig.Batch
	order := slices.Collect(places.All())
	for _, place := range order {
		digest, signature := claim(place)
		batch.Add(e.roster.Joins[place].Credential, digest, signature)
	}
	bad := batch.Verify()
	for i := range bad {
		bad[i] = order[bad[i]]
	}
	return bad
}

func (e *evidence) encode() []byte {
	b := wire.AppendBytes(wire.AppendU8(nil, version), e.roster.Encode())
	b = appendSection(b, e.commits, (*Commit).encode)
	b = appendSection(b, e.vectors, (*Vector).encode)
	b = appendSection(b, e.openings, func(o *opening) []byte { return o.append(nil) })
	return appendSection(b, e.spoilt, func(k *keyItem) []byte { return k.append(nil) })
}

// appendSection appends a byte string for each place, empty where there is no item.
func appendSection[T any](b []byte, items []*T, encode func(*T) []byte) []byte {
	for _, item := range items {
		var body []byte
		if item != nil {
			body = encode(item)
		}
		b = wire.AppendBytes(b, body)
	}
	return b
}

// readSection fills items from what appendSection wrote, and returns the first error.
func readSection[T any](r *wire.Reader, items []*T, parse func([]byte) (*T, error)) (err error) {
	for place := range items {
		if body := r.Bytes(r.Len()); len(body) > 0 {
			if items[place], err = parse(body); err != nil {
				return err
			}
		}
	}
	return nil
}

// whole turns a function that reads a value into one that parses exactly one.
func whole[T any](read func(*wire.Reader) T) func([]byte) (*T, error) {
	return func(body []byte) (*T, error) {
		r := wire.NewReader(body)
		value := read(r)
		return &value, r.Done()
	}
}

// checkEvidence decodes evidence in which every message is signed, and in its place.
func checkEvidence(m *federation.Manifest, b []byte) (*evidence, error) {
	r := wire.NewReader(b)
	r.Version(version)
	roster, err := ParseRoster(m, r.Bytes(r.Len()))
	if err != nil {
		return nil, fmt.Errorf("reading evidence: %w", cmp.Or(r.Err(), err))
	}
	e := newEvidence(roster)
	if err := cmp.Or(
		readSection(r, e.commits, ParseCommit),
		readSection(r, e.vectors, ParseVector),
		readSection(r, e.openings, whole(readOpening)),
		readSection(r, e.spoilt, whole(readKeyItem)),
		r.Done(),
	); err != nil {
		return nil, fmt.Errorf("reading evidence: %w", err)
	}
	return &e, e.check()
}

func (e *evidence) check() error {
	committed, members := placesOf(e.commits), placesOf(e.vectors)
	if !members.within(committed) || !placesOf(e.openings).within(committed) || !placesOf(e.spoilt).within(committed) {
		return invalid("the evidence lacks a commit")
	}
	// Every vector is signed over the list, so no commit can be dropped or added
	// to make an honest member's seeds look wrong.
	s, l := e.roster.shape(), e.listOf(committed)
	for place := range committed.All() {
		commit := e.commits[place]
		if err := commit.check(s, place); err != nil {
			return err
		}
		if members.Has(place) {
			if err := e.vectors[place].check(s, l, commit); err != nil {
				return err
			}
		}
		if k := e.spoilt[place]; k != nil && (k.dealer != place || !k.provesSpoilt(&e.roster.Joins[place], commit)) {
			return invalid("the shares of place %d prove nothing", place)
		}
	}
	if e.forgers(committed, e.commitClaim) != nil || e.forgers(members, e.vectorClaim) != nil {
		return invalid("the evidence holds a false signature")
	}
	return nil
}
