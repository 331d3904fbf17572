//go:build !linux

package self

import (
	"errors"
	"time"
)

// Cores needs Linux.
func Cores() ([]int, error) { return nil, errors.New("choosing cores needs Linux") }

// SetTimerSlack does nothing, since only Linux has that setting.
func SetTimerSlack(time.Duration) {}

// SetOwnTimerSlack does nothing either.
func SetOwnTimerSlack(time.Duration) {}

// GatherProgram does nothing either.
func GatherProgram() {}
