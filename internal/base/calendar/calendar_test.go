package calendar

import (
	"strings"
	"testing"
	"time"
	"unicode/utf8"
)

func TestTextStaysText(t *testing.T) {
	at := time.Date(2030, 3, 3, 18, 0, 0, 0, time.FixedZone("", 3600))
	long := strings.Repeat("è", 100)
	file := string(Reminder(at, "a;b,c\\\r\nEND:VEVENT", long))
	for line := range strings.SplitSeq(file, "\r\n") {
		if len(line) > maxLineBytes || !utf8.ValidString(line) {
			t.Errorf("the line %q is too long, or broken", line)
		}
	}
	unfolded := strings.ReplaceAll(file, "\r\n ", "")
	for _, want := range []string{"DTSTART:20300303T170000Z", `SUMMARY:a\;b\,c\\\nEND:VEVENT`, "DESCRIPTION:" + long, "TRIGGER:-PT1M"} {
		if !strings.Contains(unfolded, "\r\n"+want+"\r\n") {
			t.Errorf("no line %q in\n%s", want, file)
		}
	}
}
