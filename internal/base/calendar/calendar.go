// Package calendar writes a reminder in iCalendar (RFC 5545), which calendar
// programs import.
package calendar

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"
)

// Notice is how long before its time a reminder rings.
const Notice = time.Minute

const maxLineBytes = 75

var escape = strings.NewReplacer(`\`, `\\`, ";", `\;`, ",", `\,`, "\n", `\n`, "\r", "")

// Reminder returns a file with one event. Importing it twice adds the event once.
func Reminder(at time.Time, title, note string) []byte {
	stamp := func(t time.Time) string { return t.UTC().Format("20060102T150405Z") }
	var file []byte
	for _, line := range []string{
		"BEGIN:VCALENDAR", "VERSION:2.0", "PRODID:-//referendum//reminder//EN",
		"BEGIN:VEVENT",
		fmt.Sprintf("UID:%.16x", sha256.Sum256([]byte(stamp(at)+title))),
		"DTSTAMP:" + stamp(time.Now()), "DTSTART:" + stamp(at), "DURATION:PT5M",
		"SUMMARY:" + escape.Replace(title), "DESCRIPTION:" + escape.Replace(note),
		"BEGIN:VALARM", "ACTION:DISPLAY", "DESCRIPTION:" + escape.Replace(title),
		fmt.Sprintf("TRIGGER:-PT%.0fM", Notice.Minutes()),
		"END:VALARM", "END:VEVENT", "END:VCALENDAR",
	} {
		file = appendFolded(file, line)
	}
	return file
}

// appendFolded breaks a long line between characters, and indents what follows.
func appendFolded(file []byte, line string) []byte {
	start := len(file)
	for _, c := range line {
		if len(file)-start+utf8.RuneLen(c) > maxLineBytes {
			file = append(file, "\r\n "...)
			start = len(file) - 1
		}
		file = utf8.AppendRune(file, c)
	}
	return append(file, "\r\n"...)
}
