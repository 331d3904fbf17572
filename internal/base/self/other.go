//go:build !linux

package self

import "time"

// SetTimerSlack does nothing, since only Linux has that setting.
func SetTimerSlack(time.Duration) {}

// SetOwnTimerSlack does nothing either.
func SetOwnTimerSlack(time.Duration) {}

// GatherProgram does nothing either.
func GatherProgram() {}
