package setup

import (
	"fmt"
	"time"

	"referendum/federation"
)

// ReadTime reads the value of a command's option as a plan's time. One without an offset is in the vote's time zone.
func ReadTime(option, text string, m *federation.Manifest) (at time.Time, err error) {
	if at, err = time.Parse(time.RFC3339, text); err == nil {
		return at, nil
	}
	var zone *time.Location
	if m.Zone.Name != "" {
		if zone, err = time.LoadLocation(m.Zone.Name); err != nil {
			return at, fmt.Errorf("%s needs an offset, since the vote's time zone is not known here: %w", option, err)
		}
	}
	return zonedTime(option, text, zone)
}
