package setup

import (
	"fmt"
	"strings"

	"referendum/federation"
	"referendum/internal/room"
)

// A manifest has the plan's voting page only as the address of its towns' waiting room, which lies beside that page.

// waitingRoomAt takes an address that names the page's folder, with or without a slash, or its file. A query or a fragment is no part of either.
func waitingRoomAt(page string) string {
	if end := strings.IndexAny(page, "?#"); end >= 0 {
		page = page[:end]
	}
	return strings.TrimSuffix(strings.TrimSuffix(page, "/index.html"), "/") + "/" + room.FileName
}

// VotingPage returns the address that the plan has named. It is empty if the vote has no waiting room.
func VotingPage(m *federation.Manifest) string {
	for i := range m.Offices {
		if page, found := strings.CutSuffix(m.Offices[i].WaitingRoom, room.FileName); found {
			if strings.HasSuffix(page, "/index.html/") { // release 0.11.0 took the page's file for a folder
				return strings.TrimSuffix(page, "/")
			}
			return page
		}
	}
	return ""
}

// CheckVotingPage refuses an address that officials have typed, if the manifest has another. A query, such as for a language, is their own.
func CheckVotingPage(m *federation.Manifest, typed string) error {
	if page := VotingPage(m); page != "" && waitingRoomAt(typed) != waitingRoomAt(page) {
		return fmt.Errorf("the manifest names the voting page %s, and not %s. The letters would send voters with their codes to the wrong place", page, typed)
	}
	return nil
}
