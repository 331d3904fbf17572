//go:build fixedsteps

package coordinator

import "time"

// fixedStep, unless it is zero, is the time that every member gets for a step.
const fixedStep = 500 * time.Millisecond
