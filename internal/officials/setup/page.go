package setup

import (
	"cmp"
	"fmt"
	"net/url"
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

// SecondPage returns the address at which the letters have voters check their choices: the manifest's, or else one that officials have typed.
// It is empty if that is the voting page itself.
func SecondPage(m *federation.Manifest, page, typed string) (string, error) {
	if m.SecondPage != "" && typed != "" && typed != m.SecondPage {
		return "", fmt.Errorf("the manifest names the second page %s, and not %s", m.SecondPage, typed)
	}
	second := cmp.Or(m.SecondPage, typed)
	return second, checkSecondPage(m, page, second)
}

// checkSecondPage refuses to have a vote checked at the host that has served the page on which it was cast.
func checkSecondPage(m *federation.Manifest, page, second string) error {
	if second != "" && hostOf(second) != hostOf(page) {
		return nil
	}
	return refuse(m, federation.NoSecondPage, "Have another operator serve a copy of the page, and give its address as second_page in the plan, or else to `letters print --second-page`",
		fmt.Sprintf("voters would check their choices at %s, which also serves the voting page", hostOf(page)))
}

// hostOf is empty for a malformed address, which others refuse.
func hostOf(page string) string {
	address, err := url.Parse(page)
	if err != nil {
		return ""
	}
	return strings.TrimPrefix(federation.FoldHost(address.Hostname()), "www.")
}
