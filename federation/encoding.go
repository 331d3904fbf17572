package federation

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"time"

	"referendum/merkle"
	"referendum/sig"
	"referendum/wire"
)

// The versions of a manifest. All can be read, and only the newest can be frozen.
const (
	// FirstVersion has only tokens that are Ed25519 keys. Version 2 is laid out like it.
	FirstVersion = 1
	// MixVersion is the first whose runs pass through a relay's mix.
	MixVersion = 3
	// KeysVersion is the first whose choices are encrypted, for keys that holders deal.
	// It has an office's Exchange and Mixing.Largest.
	KeysVersion = 4
	// LodgingVersion is the first with pools, a time zone, listed holders and keepers,
	// the roll roots of places, the manifest that it replaces, classes of voters, the rules for paper,
	// official numbers, and a [Part] for each office.
	LodgingVersion = 5
	// LineageVersion is the first that declares which vote it follows or corrects. It also has the rule of
	// plurality, up to six keepers for an office, waiting rooms and the address of the second page.
	LineageVersion = 6
	// SteadyVersion has the voters' own deadlines, the operators and the [Waivers]. Its offices follow stricter rules, which earlier logs would not meet.
	SteadyVersion = 7
	// Version is that of a new manifest.
	Version = 7

	// The first versions with Mixing.Overtime, with an office's Reserve and Places,
	// and with paragraphs and translations.
	overtimeVersion, placesVersion, wordingVersion = 3, 3, 3
)

const (
	manifestHeader = "referendum manifest\n"
	secretsVersion = 2

	purposeManifest sig.Purpose = "manifest"

	noParent = 0xffff
)

// header starts a file with a line that says what it is, and the version.
func header(line string, version int) []byte { return wire.AppendU8([]byte(line), version) }

func readHeader(data []byte, line string, latest int) (r *wire.Reader, version int) {
	r = wire.NewReader(data)
	if len(data) < len(line) || string(r.Take(len(line))) != line {
		r.Fail("it does not start with the line %q", line[:len(line)-1])
	}
	return r, r.VersionUpTo(latest)
}

// ParseManifest reads a frozen manifest, and checks its rules and that the
// organiser it names signed it. Only the fingerprint, compared with a trusted
// copy, shows that this is the real organiser. The result does not alias data.
func ParseManifest(data []byte) (*Manifest, error) {
	m, err := parseManifest(data)
	if err != nil {
		return nil, fmt.Errorf("reading the manifest: %w", err)
	}
	return m, nil
}

func parseManifest(data []byte) (*Manifest, error) {
	if len(data) > MaxManifestBytes {
		return nil, fmt.Errorf("it is larger than %d bytes", MaxManifestBytes)
	}
	r, version := readHeader(data, manifestHeader, Version)
	m := readHead(r, version)
	m.Offices = wire.ReadList(r, MaxOffices, m.readOffice)
	m.Referenda = wire.ReadList(r, MaxReferenda, m.readReferendum)
	var stated []byte
	if version >= LodgingVersion {
		stated = r.Take(trailerSize)
	}
	r.Fill(m.signature[:])
	if err := r.Done(); err != nil {
		return nil, err
	}
	unsigned := sha256.New()
	unsigned.Write(data[:len(data)-len(m.signature)])
	if err := m.finishHash(unsigned); err != nil {
		return nil, err
	}
	if err := m.link(); err != nil {
		return nil, err
	}
	if version < LodgingVersion {
		m.implyKeepers()
	}
	if err := cmp.Or(m.check(), m.checkRelays(), m.checkKeepers()); err != nil {
		return nil, err
	}
	if version >= LodgingVersion && !bytes.Equal(stated, trailer(m.recordTree().Root())) {
		return nil, errors.New("the root at its end is not that of its records")
	}
	m.indexKept()
	return m, nil
}

// finishHash takes a hash that has read all before the signature. One pass thus gives
// both the hash that is signed and the hash of the whole.
func (m *Manifest) finishHash(unsigned hash.Hash) error {
	if !m.Organiser.Verify(manifestDigest([32]byte(unsigned.Sum(nil))), m.signature) {
		return errors.New("the organiser's signature is false: the file was changed after it was frozen")
	}
	unsigned.Write(m.signature[:])
	unsigned.Sum(m.Hash[:0])
	return nil
}

func manifestDigest(unsignedHash [32]byte) sig.Digest { return sig.Hash(unsignedHash, purposeManifest) }

// Encode returns the bytes that the manifest was parsed from.
func (m *Manifest) Encode() []byte { return append(m.encodeUnsigned(), m.signature[:]...) }

func (m *Manifest) encodeUnsigned() []byte {
	b := wire.AppendList(m.encodeHead(), m.Offices, m.appendOffice)
	b = wire.AppendList(b, m.Referenda, m.appendReferendum)
	if m.Version < LodgingVersion {
		return b
	}
	return append(b, trailer(m.recordTree().Root())...)
}

// encodeHead returns all that stands before the offices.
func (m *Manifest) encodeHead() []byte {
	b := appendKey(appendText(header(manifestHeader, m.Version), m.Name), m.Organiser)
	b = wire.AppendU16(wire.AppendU16(b, m.Mixing.Batch), m.Mixing.Floor)
	b = wire.AppendDuration(b, m.Mixing.Patience)
	b = wire.AppendDuration(b, m.Mixing.LastCall)
	if m.Version >= overtimeVersion {
		b = wire.AppendDuration(b, m.Mixing.Overtime)
	}
	if m.Version >= KeysVersion {
		b = wire.AppendU16(b, m.Mixing.Largest)
	}
	if m.Version >= LodgingVersion {
		b = append(appendZone(b, m.Zone), m.Replaces[:]...)
		b = wire.AppendList(wire.AppendList(wire.AppendU16(b, m.PaperFloor), m.Classes, appendClass), m.Groups, appendGroup)
	}
	if m.Version >= LineageVersion {
		b = wire.AppendList(appendText(b, m.SecondPage), m.Earlier, appendEarlierVote)
	}
	if m.Version >= SteadyVersion {
		b = append(b, byte(m.Waivers))
	}
	return b
}

func readHead(r *wire.Reader, version int) *Manifest {
	m := &Manifest{
		amended:   newAmended(),
		Version:   version,
		Name:      readText(r),
		Organiser: readKey(r),
		Mixing: Mixing{
			Batch:    r.U16(),
			Floor:    r.U16(),
			Patience: r.Duration(),
			LastCall: r.Duration(),
			Largest:  MaxBatch,
		},
	}
	if version >= overtimeVersion {
		m.Mixing.Overtime = r.Duration()
	}
	if version >= KeysVersion {
		m.Mixing.Largest = r.U16()
	}
	m.PaperFloor = m.Mixing.Floor
	if version >= LodgingVersion {
		m.Zone = readZone(r)
		r.Fill(m.Replaces[:])
		m.PaperFloor, m.Classes = r.U16(), wire.ReadList(r, MaxClasses, readClass)
		m.Groups = wire.ReadList(r, MaxReferenda/Roles, readGroup)
	}
	if version >= LineageVersion {
		m.SecondPage, m.Earlier = readText(r), wire.ReadList(r, MaxEarlierVotes, readEarlierVote)
	}
	if version >= SteadyVersion {
		m.Waivers = Waivers(r.U8())
	}
	return m
}

func (m *Manifest) appendOffice(b []byte, o Office) []byte {
	b = wire.AppendU16(appendText(appendText(b, o.ID), o.Name), o.Parent&noParent)
	b = wire.AppendList(b, o.Replicas, appendReplica)
	b = wire.AppendList(b, o.Officials, appendKey)
	if m.Version >= KeysVersion {
		b = append(b, o.Exchange[:]...)
	}
	if m.Version >= LodgingVersion {
		b = wire.AppendList(rootKeys.appendEmpty(appendText(b, o.Number)), o.Keepers, wire.AppendU16)
	}
	if m.Version >= SteadyVersion {
		b = appendText(b, o.Operator)
	}
	// Only a municipal office has relays, so their number says what follows.
	b = wire.AppendList(b, o.Relays, func(b []byte, id ReplicaID) []byte {
		return wire.AppendU8(wire.AppendU16(b, id.Office), id.Replica)
	})
	if len(o.Relays) == 0 {
		return b
	}
	b = append(append(wire.AppendU32(b, int(o.Electorate)), o.RollRoot[:]...), o.Gateway[:]...)
	if m.Version >= KeysVersion {
		b = wire.AppendList(wire.AppendU64(b, o.Register), o.Doors, appendReplica)
	}
	if m.Version < placesVersion {
		return b
	}
	b = wire.AppendList(wire.AppendU32(b, int(o.Reserve)), o.Places, func(b []byte, place Place) []byte {
		b = wire.AppendU32(appendText(appendText(b, place.ID), place.Name), place.Voters)
		if m.Version >= LodgingVersion {
			b = appendText(b, place.Number)
		}
		return b
	})
	if m.Version < LodgingVersion {
		return b
	}
	b = wire.AppendU32(appendRoots(b, o.JoinedRoots), int(o.Paper))
	b = wire.AppendList(wire.AppendList(b, o.Holders, wire.AppendU16), o.listedCohorts(), appendCohort)
	if m.Version < LineageVersion {
		return b
	}
	if len(o.Places) > 0 {
		b = append(b, o.TownsHash[:]...)
	}
	if b = appendText(b, o.WaitingRoom); len(o.Keepers) < MaxKeepers {
		return b
	}
	return wire.AppendBool(b, o.KeepersRecord)
}

func (m *Manifest) readOffice(r *wire.Reader) Office {
	o := Office{ID: readText(r), Name: readText(r), Parent: r.U16()}
	if o.Parent == noParent {
		o.Parent = -1
	}
	o.Replicas = wire.ReadList(r, MaxReplicas, readReplica)
	o.Officials = wire.ReadList(r, MaxOfficials, readKey)
	if m.Version >= KeysVersion {
		r.Fill(o.Exchange[:])
	}
	if m.Version >= LodgingVersion {
		o.Number = readText(r)
		rootKeys.readEmpty(r)
		o.Keepers = readIndexes(r, m.mostKeepers())
	}
	if m.Version >= SteadyVersion {
		o.Operator = readText(r)
	}
	o.Relays = wire.ReadList(r, MaxRelays, func(r *wire.Reader) ReplicaID {
		return ReplicaID{Office: r.U16(), Replica: r.U8()}
	})
	if len(o.Relays) == 0 {
		return o
	}
	o.Electorate = uint64(r.U32())
	r.Fill(o.RollRoot[:])
	r.Fill(o.Gateway[:])
	if m.Version >= KeysVersion {
		o.Register, o.Doors = r.U64(), wire.ReadList(r, MaxDoors, readReplica)
	}
	if m.Version >= placesVersion {
		o.Reserve = uint64(r.U32())
		o.Places = wire.ReadList(r, MaxPlaces, func(r *wire.Reader) Place {
			place := Place{ID: readText(r), Name: readText(r), Voters: r.U32()}
			if m.Version >= LodgingVersion {
				place.Number = readText(r)
			}
			return place
		})
	}
	if m.Version < LodgingVersion {
		return o
	}
	o.JoinedRoots, o.Paper = readRoots(r, 1+MaxPlaces), uint64(r.U32())
	o.Holders = readIndexes(r, MaxHolders)
	o.takeCohorts(wire.ReadList(r, MaxCohorts+1, readCohort))
	if m.Version < LineageVersion {
		return o
	}
	if len(o.Places) > 0 {
		r.Fill(o.TownsHash[:])
	}
	o.WaitingRoom = readText(r)
	o.KeepersRecord = len(o.Keepers) == MaxKeepers && r.Bool()
	return o
}

func (m *Manifest) appendReferendum(b []byte, ref Referendum) []byte {
	b = wire.AppendU16(appendText(appendText(b, ref.ID), ref.Question), ref.District)
	b = wire.AppendList(b, ref.Options, appendText)
	b = wire.AppendU64(wire.AppendU64(b, uint64(ref.Opens.UnixMilli())), uint64(ref.Closes.UnixMilli()))
	b = m.appendRule(b, ref.Rule)
	if m.Version >= LodgingVersion {
		b = appendFranchise(appendOptionalTime(b, ref.PaperCloses), ref.Franchise)
		b = appendText(appendText(b, ref.Number), ref.Level)
	}
	if m.Version >= SteadyVersion {
		b = appendOptionalTime(wire.AppendBool(b, ref.Firm), ref.PaperDeadline)
	}
	if m.Version < wordingVersion {
		return b
	}
	return wire.AppendList(appendText(b, ref.Language), ref.Translations, func(b []byte, w Wording) []byte {
		return wire.AppendList(appendText(appendText(b, w.Language), w.Question), w.Options, appendText)
	})
}

func (m *Manifest) readReferendum(r *wire.Reader) Referendum {
	ref := Referendum{
		ID:       readText(r),
		Question: readText(r),
		District: r.U16(),
		Options:  wire.ReadList(r, MaxOptions, readText),
		Opens:    time.UnixMilli(int64(r.U64())).UTC(),
		Closes:   time.UnixMilli(int64(r.U64())).UTC(),
	}
	ref.Rule = m.readRule(r, ref.District)
	if m.Version >= LodgingVersion {
		ref.PaperCloses, ref.Franchise = readOptionalTime(r), readFranchise(r)
		ref.Number, ref.Level = readText(r), readText(r)
	}
	if m.Version >= SteadyVersion {
		ref.Firm, ref.PaperDeadline = r.Bool(), readOptionalTime(r)
	}
	if m.Version >= wordingVersion {
		ref.Language = readText(r)
		ref.Translations = wire.ReadList(r, MaxTranslations, func(r *wire.Reader) Wording {
			return Wording{Language: readText(r), Question: readText(r), Options: wire.ReadList(r, MaxOptions, readText)}
		})
	}
	return ref
}

func appendOptionalTime(b []byte, t time.Time) []byte {
	if t.IsZero() {
		return wire.AppendU64(b, 0)
	}
	return wire.AppendU64(b, uint64(t.UnixMilli()))
}

func readOptionalTime(r *wire.Reader) time.Time {
	if milliseconds := r.U64(); milliseconds != 0 {
		return time.UnixMilli(int64(milliseconds)).UTC()
	}
	return time.Time{}
}

func appendReplica(b []byte, replica Replica) []byte {
	return appendKey(appendText(b, replica.Address), replica.Key)
}

func readReplica(r *wire.Reader) Replica { return Replica{Address: readText(r), Key: readKey(r)} }

func appendRoots(b []byte, roots []merkle.Hash) []byte {
	return wire.AppendList(b, roots, func(b []byte, root merkle.Hash) []byte { return append(b, root[:]...) })
}

func readRoots(r *wire.Reader, limit int) []merkle.Hash {
	return wire.ReadList(r, limit, func(r *wire.Reader) (root merkle.Hash) {
		r.Fill(root[:])
		return root
	})
}

func readIndexes(r *wire.Reader, limit int) []int { return wire.ReadList(r, limit, (*wire.Reader).U16) }

func appendText(b []byte, text string) []byte { return wire.AppendBytes(b, []byte(text)) }

// readText takes up to the longest text of all; check applies each one's own limit.
func readText(r *wire.Reader) string { return string(r.Bytes(MaxQuestionBytes)) }

func appendKey(b []byte, key sig.PublicKey) []byte { return append(b, key[:]...) }

func readKey(r *wire.Reader) (key sig.PublicKey) {
	r.Fill(key[:])
	return key
}
