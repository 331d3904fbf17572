package server

import (
	"referendum/internal/node/host"
	"referendum/internal/node/office"
	"referendum/internal/node/replica"
	"referendum/internal/officials/setup"
)

func openOffice(h host.Host, dir *setup.Directory) (node, error) {
	return office.Open(office.Config{
		Host: h, Manifest: dir.Manifest, ID: dir.ID, Secrets: dir.Secrets, Roll: dir.Roll, Disk: replica.Dir(dir.DataDir()),
	})
}
