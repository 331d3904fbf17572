package main

import (
	"regexp"
	"strings"
	"testing"

	"referendum/federation"
	"referendum/internal/lab/cores"
	"referendum/internal/lab/livetest"
	"referendum/internal/lab/long"
)

// The answer to a first reading can be lost just before the polls close. Its cards are registered all the same.
func TestATrayCanBeReadAgainAfterThePollsHaveClosed(t *testing.T) {
	long.Only(t)
	t.Parallel()
	t.Cleanup(cores.Take())
	f, v := livetest.StartVillage(t, federation.DraftReferendum{ID: "rail", Question: "Rail?"}), &vote{shell: newShell(t)}
	cards := openDesk(t, f, v.dir)
	const scan = "referendum desk scan --office M0 --key desk.key --list pile --tray "
	v.write("pile", cards[1])
	v.expect(v.run(scan+"last"), "ACCEPT  1")

	f.CloseVote()
	awaitTotals(t, f.Manifest)
	v.expect(v.run(scan+"last"), "REPEAT  1")
	v.write("pile", cards[1]+"\n"+cards[2])
	printed, status := v.try(scan + "other")
	v.expect(printed, "REFUSE  1.*SECOND CARD", "REFUSE  2.*the paper polls have closed")
	if status != (cardsRefusedError{}).ExitCode() {
		t.Errorf("a pile that came too late exits with %d", status)
	}
}

func TestATraysNameServesNoOtherPile(t *testing.T) {
	t.Parallel()
	t.Cleanup(cores.Take())
	f, v := livetest.StartVillage(t, federation.DraftReferendum{ID: "rail", Question: "Rail?"}), &vote{shell: newShell(t)}
	cards := openDesk(t, f, v.dir)
	const scan = "referendum desk scan --office M0 --key desk.key --tray post "
	v.write("monday", cards[1]+"\n"+cards[2]+"\n")
	v.write("tuesday", cards[3]+"\n"+cards[1]+"\n")
	v.write("copy", cards[1]+"\n")
	refuses := func(line string, want ...string) {
		t.Helper()
		printed, _ := v.try(line)
		if v.expect(printed, want...); strings.Contains(printed, "REPEAT") {
			t.Errorf("%s passes a second card:\n%s", line, printed)
		}
	}
	v.run(scan + "<monday")
	refuses(scan+"<copy", "REFUSE  1.*SECOND CARD")
	refuses(scan+"--list tuesday", "ACCEPT  3", "REFUSE  1.*SECOND CARD")

	// Only a list's own name lets it grow, and only with all its cards.
	const list = "referendum desk scan --office M0 --key desk.key --list pile"
	v.write("pile", cards[6]+"\n"+cards[7]+"\n")
	grown := list + " --tray " + regexp.MustCompile(`list-\w+`).FindString(v.run(list))
	v.write("pile", cards[6]+"\n"+cards[8]+"\n")
	v.expectFailure(grown, "^[^\n]*this is another pile")
	v.write("pile", cards[6]+"\n"+cards[7]+"\n"+cards[8]+"\n")
	v.expect(v.run(grown), "REPEAT  6", "REPEAT  7", "ACCEPT  8")

	// A session is killed after its second answer, which the clerk may not have seen.
	next := func(card string) string { return "; echo " + card + " >&${COPROC[1]}; read -u ${COPROC[0]}" }
	v.run("coproc { exec " + scan + "; }; desk=$!" + next(cards[4]) + next(cards[5]) + "; kill -9 $desk; wait $desk || true")
	refuses("echo "+cards[4]+" | "+scan, "REFUSE  4.*SECOND CARD")
	v.expect(v.run("echo "+cards[5]+" | "+scan), "REPEAT  5")
	refuses("echo "+cards[5]+" | "+scan, "REFUSE  5.*SECOND CARD")
}

func TestNoGoodCardIsRefusedForTheDesksBookOrItsScannersSuffix(t *testing.T) {
	t.Parallel()
	t.Cleanup(cores.Take())
	f, v := livetest.StartVillage(t, federation.DraftReferendum{ID: "rail", Question: "Rail?"}), &vote{shell: newShell(t)}
	cards := openDesk(t, f, v.dir)
	const scan = "referendum desk scan --office M0 --key desk.key <pile"
	v.write("list.csv", "id,name\n1,Ann\n")
	v.run("referendum roll import list.csv --office M0 --out last-vote")
	v.write("pile", cards[1]+"\n")
	if printed, _ := v.try(scan + " --poll-book last-vote/deskbook.csv"); strings.Contains(printed, "REFUSE") || !strings.Contains(printed, "another office or vote") {
		t.Errorf("with the last vote's book: %s", printed)
	}
	v.write("pile", cards[1]+"\t"+cards[2]+"\r"+cards[3]+"\r\n")
	v.expect(v.run(scan), "3 ACCEPT")
}

// The places of a shared box each have a book.
func TestAListIsTheSameTrayWhicheverBooksAreGiven(t *testing.T) {
	t.Parallel()
	t.Cleanup(cores.Take())
	f, v := livetest.StartVillage(t, federation.DraftReferendum{ID: "rail", Question: "Rail?"}), &vote{shell: newShell(t)}
	cards := openDesk(t, f, v.dir)
	v.run("grep -hv '^2,' *book.csv >town && grep -hv '^1,' *book.csv >hamlet")
	v.write("pile", cards[1]+"\n"+cards[2]+"\n")
	const scan = "referendum desk scan --office M0 --key desk.key --list pile --poll-book "
	for book, want := range map[string]string{"town": "ACCEPT  1", "hamlet": "ACCEPT  2"} {
		printed, _ := v.try(scan + book)
		v.expect(printed, want, "1 REFUSE")
	}
	v.expect(v.run(scan+"town --poll-book hamlet"), "2 REPEAT")
	// With another stray card, it is another pile.
	v.run("grep -v '^[356],' town >smaller")
	v.write("pile", cards[1]+"\n"+cards[3]+"\n")
	printed, _ := v.try(scan + "smaller")
	v.expect(printed, "SECOND CARD")
	// The clerk takes a stray card out, and gives the list's name. Then the other book is added.
	v.write("pile", strings.Join(cards[4:7], "\n"))
	printed, _ = v.try(scan + "smaller")
	same := " --tray " + regexp.MustCompile(`list-\w+`).FindString(printed)
	v.write("pile", strings.Join(cards[4:6], "\n"))
	printed, _ = v.try(scan + "smaller" + same)
	v.expect(printed, "1 REPEAT")
	v.expect(v.run(scan+"town"+same), "1 ACCEPT", "1 REPEAT")
}
