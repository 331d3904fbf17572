// Package deploy holds the files that an operator installs, and builds those into the binary that `referendum deploy` hands out.
package deploy

import _ "embed"

var (
	// Unit is the systemd unit of a machine with one replica.
	//
	//go:embed referendum.service
	Unit string
	// TimeWait limits how long a unit waits for a correct clock.
	//
	//go:embed time-wait.conf
	TimeWait string
	// Installer is the script that installs a host's folder.
	//
	//go:embed install.sh
	Installer string
)
