package shuffle

import (
	"fmt"

	"referendum/sig"
	"referendum/wire"
)

// Encode returns what a member who has answered the list needs in order to read
// the outcome after a restart. It holds secrets, though no token's.
func (m *Member) Encode() []byte {
	b := m.header.append(wire.AppendU8(wire.AppendU8(nil, version), int(m.stage)))
	b = opening{m.place, m.padSecret, m.mail.Secret}.append(b)
	b = m.named.Append(wire.AppendBytes(b, m.list.encode()))
	for _, tag := range m.tags {
		b = append(b, tag[:]...)
	}
	return b
}

// RestoreMember returns the member that Encode saved.
func RestoreMember(config MemberConfig, saved []byte) (*Member, error) {
	r := wire.NewReader(saved)
	r.Version(version)
	m := &Member{config: config, stage: stage(r.U8()), header: readHeader(r)}
	keys := readOpening(r)
	m.place, m.padSecret, m.mail = keys.place, keys.pad, sig.Exchange{Secret: keys.mail}
	m.shape = m.header.shape(config.Manifest, config.Office)
	var err error
	if m.list, err = parseList(r.Bytes(r.Len())); err != nil {
		r.Fail("%v", err)
	}
	m.named, m.tags = ReadPlaces(r), make([]Tag, m.shape.lanes)
	for lane := range m.tags {
		r.Fill(m.tags[lane][:])
	}
	if m.stage < sent || m.stage > burnt || m.list.run != m.Run() {
		r.Fail("it has sent no vector to this office under this manifest")
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("reading a saved member: %w", err)
	}
	return m, nil
}
