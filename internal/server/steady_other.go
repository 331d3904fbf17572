//go:build !linux

package server

import "time"

// uptime is not known here, so a suspend goes unseen.
func uptime() time.Duration { return 0 }
