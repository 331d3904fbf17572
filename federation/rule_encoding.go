package federation

import "referendum/wire"

// sharesVersion is the first version of a manifest that spells out a rule's shares and areas.
const sharesVersion = KeysVersion

// Before that, a rule was one of these.
const (
	plainMajority = iota
	quorumMajority
	doubleMajority
)

func (m *Manifest) appendRule(b []byte, rule Rule) []byte {
	if m.Version < sharesVersion {
		return appendOldRule(b, rule)
	}
	b = wire.AppendList(wire.AppendU8(b, rule.Proposal), rule.Blank, wire.AppendU8)
	b = appendShare(appendShare(appendShare(b, rule.Majority), rule.Quorum), rule.AreaMajority)
	return wire.AppendList(b, rule.Areas, func(b []byte, area Area) []byte {
		return wire.AppendU32(wire.AppendU16(b, area.Office), area.Weight)
	})
}

func (m *Manifest) readRule(r *wire.Reader, district int) Rule {
	if m.Version < sharesVersion {
		return m.readOldRule(r, district)
	}
	return Rule{
		Proposal: r.U8(), Blank: wire.ReadList(r, MaxOptions, (*wire.Reader).U8),
		Majority: readShare(r), Quorum: readShare(r), AreaMajority: readShare(r),
		Areas: wire.ReadList(r, MaxOffices, func(r *wire.Reader) Area { return Area{Office: r.U16(), Weight: r.U32()} }),
	}
}

func appendShare(b []byte, s Share) []byte {
	exceed := 0
	if s.Exceed {
		exceed = 1
	}
	return wire.AppendU8(wire.AppendU32(wire.AppendU32(b, s.Numerator), s.Denominator), exceed)
}

func readShare(r *wire.Reader) Share {
	numerator, denominator, exceed := r.U32(), r.U32(), r.U8()
	if exceed > 1 {
		r.Fail("a share is neither to be reached nor to be exceeded")
	}
	return Share{numerator, denominator, exceed == 1}
}

func appendOldRule(b []byte, rule Rule) []byte {
	kind := plainMajority
	if len(rule.Areas) > 0 {
		kind = doubleMajority
	} else if rule.Quorum != (Share{}) {
		kind = quorumMajority
	}
	b = wire.AppendU8(wire.AppendU8(b, kind), rule.Proposal)
	return wire.AppendU8(wire.AppendList(b, rule.Blank, wire.AppendU8), rule.Quorum.Numerator)
}

func (m *Manifest) readOldRule(r *wire.Reader, district int) Rule {
	kind := r.U8()
	rule := Rule{Proposal: r.U8(), Blank: wire.ReadList(r, MaxOptions, (*wire.Reader).U8), Majority: MoreThanHalf}
	switch percent := r.U8(); {
	case kind > doubleMajority || (kind == quorumMajority) != (percent > 0):
		r.Fail("the rule %d with a quorum of %d%% is unknown", kind, percent)
	case kind == quorumMajority:
		rule.Quorum = AtLeastPercent(percent)
	case kind == doubleMajority:
		rule.AreaMajority = MoreThanHalf
		for i := range m.Offices {
			if m.Offices[i].Parent == district {
				rule.Areas = append(rule.Areas, Area{Office: i, Weight: 1})
			}
		}
	}
	return rule
}
