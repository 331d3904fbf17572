package server

import (
	"time"

	"referendum/internal/node/host"
	"referendum/internal/node/office"
	"referendum/internal/node/replica"
	"referendum/internal/officials/setup"
)

func openOffice(h host.Host, dir *setup.Directory) (node, error) {
	config := office.Config{
		Host: h, Manifest: dir.Manifest, ID: dir.ID, Secrets: dir.Secrets, Roll: dir.Roll, Disk: replica.Dir(dir.DataDir()),
	}
	if t, ok := h.(*turns); ok {
		config.Timed = func(step replica.Step, d time.Duration) { t.entrySteps[step].observe(d) }
	}
	return office.Open(config)
}
