package record

import (
	"bytes"
	"fmt"
	"strconv"
	"time"

	"referendum/federation"
	"referendum/merkle"
)

// MaxSealSize bounds a seal's text. It fits a parent of federation.MaxOffices children.
const MaxSealSize = 12 << 20

func sealLabel(m *federation.Manifest) string {
	if m.Version >= federation.LineageVersion {
		return "referendum seal v5"
	}
	if m.HasPools() {
		return "referendum seal v4"
	}
	if countsPaper(m) {
		return "referendum seal v3"
	}
	if secondSeal(m) {
		return "referendum seal v2"
	}
	return "referendum seal v1"
}

// Text is the seal's one encoding, which replicas sign and parents hash.
func (s *Seal) Text(m *federation.Manifest) []byte {
	text := fmt.Appendf(heading(m, sealLabel(m), s.Referendum, s.Office),
		"size %d\nroot %x\nelectorate %d\ntokens %d\ncounts", s.Size, s.Root[:], s.Electorate, s.Tokens)
	text = append(appendNumbers(text, s.Counts...), '\n')
	if secondSeal(m) {
		text = fmt.Appendf(text, "no-answer %d\nnot-served %d\n", s.NoAnswer, s.NotServed)
	}
	if countsPaper(m) {
		text = fmt.Appendf(text, "paper %d\nuncounted %d\n", s.Paper, s.Uncounted)
	}
	if m.HasPools() {
		text = fmt.Appendf(text, "lodged %d\nspoilt %d\n", s.Lodged, s.Spoilt)
	}
	text = s.appendDropped(text, "", "\n")
	if !s.Roll.IsZero() {
		text = append(s.Roll.appendText(text), '\n')
	}
	text = s.appendCutShort(text, "", "\n")
	if s.Withdrawn > 0 {
		text = fmt.Appendf(text, "withdrawn %d\n", s.Withdrawn)
	}
	text = s.appendNamedTowns(text, m)
	if !s.Closed.IsZero() {
		text = fmt.Appendf(text, "closed %s\n", s.Closed.Format(time.RFC3339))
	}
	text = s.Evening.appendText(text)
	if s.Closing != (merkle.Hash{}) {
		text = fmt.Appendf(text, "closing %x\n", s.Closing[:])
	}
	for _, slot := range s.Slots {
		text = slot.appendLine(text, m)
	}
	for _, area := range s.Areas {
		text = area.appendLine(append(text, "area "...), m)
	}
	for _, gap := range s.Gaps {
		text = fmt.Appendf(text, "gap %s %d\n", m.Offices[gap.Office].ID, gap.Electorate)
	}
	return text
}

func (s Slot) appendLine(text []byte, m *federation.Manifest) []byte {
	if s.Failed {
		return fmt.Appendf(text, "failed %s %x\n", m.Offices[s.Office].ID, s.Hash[:])
	}
	text = appendNumbers(fmt.Appendf(text, "sealed %s %x %d", m.Offices[s.Office].ID, s.Hash[:], s.Tokens), s.Counts...)
	if secondSeal(m) {
		text = appendNumbers(text, s.NoAnswer, s.NotServed)
	}
	if countsPaper(m) {
		text = appendNumbers(text, s.Paper, s.Uncounted)
	}
	if m.HasPools() {
		text = appendNumbers(text, s.Lodged, s.Spoilt)
	}
	text = s.appendDropped(text, " ", "")
	if !s.Roll.IsZero() {
		text = s.Roll.appendText(append(text, ' '))
	}
	return append(s.appendCutShort(text, " ", ""), '\n')
}

func appendNumbers(text []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		text = strconv.AppendUint(append(text, ' '), n, 10)
	}
	return text
}

func slotsRoot(m *federation.Manifest, slots []Slot) merkle.Hash {
	leaves := make([]merkle.Hash, len(slots))
	for i, slot := range slots {
		leaves[i] = merkle.LeafHash(slot.appendLine(nil, m))
	}
	return merkle.New(leaves).Root()
}

// ParseSeal reads a seal's text and checks it against the manifest: its slots
// are the office's children, and its sums and bounds hold.
func ParseSeal(m *federation.Manifest, text []byte) (*Seal, error) {
	if len(text) > MaxSealSize {
		return nil, malformed("a seal of %d bytes, over the limit of %d", len(text), MaxSealSize)
	}
	p := &textParser{m: m, what: "seal", rest: string(text)}
	s := readSeal(p)
	if p.err != nil {
		return nil, p.err
	}
	// Writing it back refuses every second spelling at once: leading
	// zeros, capitals, lines out of order, a missing final newline.
	if !bytes.Equal(s.Text(m), text) {
		return nil, malformed("the seal is not in canonical form")
	}
	if err := s.check(m); err != nil {
		return nil, fmt.Errorf("seal of %s: %w", m.Offices[s.Office].ID, err)
	}
	return s, nil
}

func readSeal(p *textParser) *Seal {
	s := &Seal{}
	if s.Referendum, s.Office = p.heading(sealLabel(p.m)); p.err != nil {
		return nil
	}
	options := len(p.m.Referenda[s.Referendum].Options)
	s.Size = p.key("size").number()
	s.Root = p.key("root").hash()
	s.Electorate = p.key("electorate").number()
	s.Tokens = p.key("tokens").number()
	s.Counts = p.key("counts").numbers(options)
	if secondSeal(p.m) {
		s.NoAnswer, s.NotServed = p.key("no-answer").number(), p.key("not-served").number()
	}
	if countsPaper(p.m) {
		s.Paper, s.Uncounted = p.key("paper").number(), p.key("uncounted").number()
	}
	if p.m.HasPools() {
		s.Lodged, s.Spoilt = p.key("lodged").number(), p.key("spoilt").number()
	}
	s.Dropped, s.Voided, s.Roll = p.belowFloor(droppedKey), p.belowFloor(voidedKey), p.rollChanges()
	p.cutShort(&s.Tally)
	for p.more() {
		switch p.word() {
		case "withdrawn":
			s.Withdrawn = p.number()
		case withdrawnAtKey:
			s.WithdrawnAt = append(s.WithdrawnAt, p.office())
		case interruptedAtKey:
			s.InterruptedAt = append(s.InterruptedAt, p.office())
		case lossAtKey:
			s.LossAt = append(s.LossAt, p.office())
		case "closed":
			s.Closed = p.time().UTC()
		case "last-voter":
			s.Evening.LastVoter = p.time().UTC()
		case "interrupted":
			s.Evening.Interruptions = append(s.Evening.Interruptions, p.interruption())
		case "closing":
			s.Closing = p.hash()
		case "sealed":
			s.Slots = append(s.Slots, readSealedSlot(p, options))
		case "area":
			s.Areas = append(s.Areas, readSealedSlot(p.key("sealed"), options))
		case "failed":
			s.Slots = append(s.Slots, Slot{Office: p.office(), Failed: true, Hash: p.hash()})
		case "gap":
			s.Gaps = append(s.Gaps, Gap{p.office(), p.number()})
		default:
			p.fail("unknown line")
		}
	}
	return s
}

func readSealedSlot(p *textParser, options int) Slot {
	slot := Slot{Office: p.office(), Hash: p.hash(), Tally: Tally{Tokens: p.number(), Counts: p.numbers(options)}}
	if secondSeal(p.m) {
		slot.NoAnswer, slot.NotServed = p.number(), p.number()
	}
	if countsPaper(p.m) {
		slot.Paper, slot.Uncounted = p.number(), p.number()
	}
	if p.m.HasPools() {
		slot.Lodged, slot.Spoilt = p.number(), p.number()
	}
	slot.Dropped, slot.Voided, slot.Roll = p.belowFloor(droppedKey), p.belowFloor(voidedKey), p.rollChanges()
	p.cutShort(&slot.Tally)
	return slot
}
