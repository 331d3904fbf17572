package protocol

import (
	"referendum/federation"
	"referendum/internal/timing"
)

// Breadth describes an office to package timing. It is large if its voters spread over its doors.
func Breadth(office *federation.Office) timing.Office {
	return timing.Office{Replicas: len(office.Replicas), Doors: len(office.Doors), Large: office.Electorate >= LargeOffice || len(office.Doors) > 0}
}
