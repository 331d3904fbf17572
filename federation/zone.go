package federation

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"referendum/wire"
)

const (
	maxZoneNameBytes = 64
	maxPeriods       = 1024
	maxOffsetSeconds = 24 * 60 * 60
	// zoneMargin is how long before the first opening and after the last close a manifest knows its zone.
	zoneMargin = 366 * 24 * time.Hour
)

// A Zone is the time zone in which people read a vote's times. It carries its own offsets, so that
// letters, pages and results agree whatever their machines know, and a browser needs no zone database.
// It decides nothing: every time in a manifest is an instant.
type Zone struct {
	Name    string   // as in the IANA database, or empty if the manifest has no zone
	Periods []Period // in order; the first also stands for all time before it
}

// A Period is a time during which a zone's clocks are not reset.
type Period struct {
	From         time.Time
	Offset       int    // in seconds east of UTC
	Abbreviation string // such as CEST
}

// Local returns a time as the clocks of the manifest's zone show it, or in UTC if it has none.
func (m *Manifest) Local(t time.Time) time.Time {
	if len(m.Zone.Periods) == 0 {
		return t.UTC()
	}
	current := m.Zone.Periods[0]
	for _, period := range m.Zone.Periods[1:] {
		if !period.From.After(t) {
			current = period
		}
	}
	return t.In(time.FixedZone(current.Abbreviation, current.Offset))
}

// TimeLayout is how [Manifest.FormatTime] spells a time.
const TimeLayout = "2006-01-02 15:04:05 MST"

// FormatTime spells a time in the manifest's zone, as in "2031-03-30 13:00:00 CEST".
func (m *Manifest) FormatTime(t time.Time) string { return m.Local(t).Format(TimeLayout) }

// zoneAround copies what a location says of the time around some referenda.
func zoneAround(location *time.Location, referenda []Referendum) Zone {
	if location == nil {
		return Zone{}
	}
	first, last := referenda[0].Opens.Unix(), referenda[0].Closes.Unix()
	for _, ref := range referenda {
		first, last = min(first, ref.Opens.Unix()), max(last, ref.Closes.Unix())
	}
	zone, previous := Zone{Name: location.String()}, Period{}
	at, until := time.Unix(first, 0).Add(-zoneMargin).In(location), time.Unix(last, 0).Add(zoneMargin)
	for at.Before(until) {
		if abbreviation, offset := at.Zone(); abbreviation != previous.Abbreviation || offset != previous.Offset {
			previous = Period{From: at.UTC(), Offset: offset, Abbreviation: abbreviation}
			zone.Periods = append(zone.Periods, previous)
		}
		switch _, end := at.ZoneBounds(); {
		case end.IsZero():
			return zone
		case end.After(at):
			at = end
		default: // On the last day of a leap year, ZoneBounds gives an end that has passed.
			at = at.Add(time.Hour)
		}
	}
	return zone
}

func (z Zone) check() error {
	if z.Name == "" && len(z.Periods) == 0 {
		return nil
	}
	if !validZoneName(z.Name) || len(z.Periods) == 0 || len(z.Periods) > maxPeriods {
		return fmt.Errorf("the time zone must have a name such as Europe/Zurich, and 1 to %d periods", maxPeriods)
	}
	for i, period := range z.Periods {
		switch {
		case i > 0 && !period.From.After(z.Periods[i-1].From):
			return errors.New("the time zone's periods are out of order")
		case !validZoneName(period.Abbreviation) || max(period.Offset, -period.Offset) >= maxOffsetSeconds:
			return errors.New("each period of the time zone must have an abbreviation, and be less than a day from UTC")
		}
	}
	return nil
}

func validZoneName(name string) bool {
	for _, c := range []byte(name) {
		if !isAlphanumeric(c) && strings.IndexByte("/_+-", c) < 0 {
			return false
		}
	}
	return name != "" && len(name) <= maxZoneNameBytes
}

func appendZone(b []byte, z Zone) []byte {
	return wire.AppendList(appendText(b, z.Name), z.Periods, func(b []byte, p Period) []byte {
		return appendText(wire.AppendU32(wire.AppendU64(b, uint64(p.From.UnixMilli())), p.Offset), p.Abbreviation)
	})
}

func readZone(r *wire.Reader) Zone {
	return Zone{Name: readText(r), Periods: wire.ReadList(r, maxPeriods, func(r *wire.Reader) Period {
		return Period{From: time.UnixMilli(int64(r.U64())).UTC(), Offset: int(int32(r.U32())), Abbreviation: readText(r)}
	})}
}
