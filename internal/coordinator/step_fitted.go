//go:build !fixedsteps

package coordinator

// fixedStep, unless it is zero, is the time that every member gets for a step.
const fixedStep = 0
