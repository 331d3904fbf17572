package setup

import (
	"errors"
	"fmt"
	"time"
	_ "time/tzdata" // for machines that have no zone database

	"github.com/pelletier/go-toml/v2"

	"referendum/federation"
)

// LocalTime returns a time in the manifest's zone, or in this machine's if the plan named none.
func LocalTime(m *federation.Manifest, t time.Time) time.Time {
	if m.Zone.Name == "" {
		return t.Local()
	}
	return m.Local(t)
}

// zone returns nil for an older plan that names none.
func (p *plan) zone() (*time.Location, error) {
	switch {
	case p.TimeZone == "" && p.Version < zonedPlanVersion:
		return nil, nil
	case p.TimeZone == "":
		return nil, errors.New(`the plan must name the vote's time zone below its name, as in: time_zone = "Europe/Zurich"`)
	}
	zone, err := time.LoadLocation(p.TimeZone)
	if err != nil || zone == time.Local {
		return nil, fmt.Errorf("time_zone = %q is not the name of a time zone, such as Europe/Zurich", p.TimeZone)
	}
	return zone, nil
}

// zonedTime reads a plan's time, which may stand between quotation marks. The zone may be nil.
func zonedTime(name string, value any, zone *time.Location) (at time.Time, err error) {
	if text, isText := value.(string); isText {
		var clock toml.LocalDateTime
		if instant, err := time.Parse(time.RFC3339, text); err == nil {
			value = instant
		} else if clock.UnmarshalText([]byte(text)) == nil {
			value = clock
		}
	}
	instant, isInstant := value.(time.Time)
	clock, isClock := value.(toml.LocalDateTime)
	switch {
	case value == nil:
		return at, fmt.Errorf("%s is missing", name)
	case isInstant:
		at, err = instant, checkOffset(instant, zone)
	case isClock && zone != nil:
		at, err = onTheClock(clock, zone)
	default:
		return at, fmt.Errorf("%s = %v must be a date and time with its zone, such as 2031-03-02T20:00:00+01:00", name, value)
	}
	if err != nil {
		return at, fmt.Errorf("%s = %w", name, err)
	}
	return at, nil
}

// checkOffset catches the winter's offset on a day of summer time.
func checkOffset(t time.Time, zone *time.Location) error {
	if zone == nil {
		return nil
	}
	_, given := t.Zone()
	_, local := t.In(zone).Zone()
	if given == local {
		return nil
	}
	return fmt.Errorf("%s is %s in %s. Leave out the offset, and write what the clocks there show",
		t.Format(time.RFC3339), t.In(zone).Format(federation.TimeLayout), zone)
}

// onTheClock returns the one instant at which a zone's clocks show a time.
func onTheClock(clock toml.LocalDateTime, zone *time.Location) (time.Time, error) {
	at := clock.AsTime(zone)
	shows := func(t time.Time) bool {
		return t.In(zone).Format(time.DateTime) == clock.AsTime(time.UTC).Format(time.DateTime)
	}
	if !shows(at) {
		return at, fmt.Errorf("%v never comes in %s, whose clocks go forward then", clock, zone)
	}
	for _, near := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		if other := clock.AsTime(time.FixedZone(at.Add(near).Zone())); !other.Equal(at) && shows(other) {
			return at, fmt.Errorf("%v comes twice in %s, whose clocks go back then: write %s or %s",
				clock, zone, at.Format(time.RFC3339), other.Format(time.RFC3339))
		}
	}
	return at, nil
}
