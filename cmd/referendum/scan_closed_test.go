package main

import (
	"strings"
	"testing"

	"referendum/federation"
	"referendum/internal/lab/cores"
	"referendum/internal/lab/livetest"
)

// The answer to a first reading can be lost just before the polls close. Its cards are registered all the same.
func TestATrayCanBeReadAgainAfterThePollsHaveClosed(t *testing.T) {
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
	v.write("grown", cards[1]+"\n"+cards[2]+"\n"+cards[3]+"\n")
	v.run(scan + "<monday")
	v.expectFailure(scan+"--list tuesday", "^[^\n]*this is another pile")
	v.expectFailure(scan+"<tuesday", "this is another pile")
	v.expect(v.run(scan+"<monday"), "REPEAT  1", "REPEAT  2")
	v.expect(v.run(scan+"--list grown"), "REPEAT  1", "ACCEPT  3")

	// A card that is misread, and scanned again, leaves no tray open.
	misread := strings.Replace(scan, "post", "misread", 1)
	v.expectFailure("(echo NOREAD; cat monday) | "+misread, "still UNKNOWN again, as a new tray")
	v.expectFailure(misread+"<tuesday", "this is another pile")

	// A session is killed after its first answer, and another finishes the tray.
	killed := strings.Replace(scan, "post", "killed", 1)
	v.run("coproc { exec " + killed + "; }; desk=$!; echo " + cards[4] + " >&${COPROC[1]}; read -u ${COPROC[0]}; kill -9 $desk")
	v.run("echo " + cards[5] + " | " + killed)
	v.expect(v.run("echo "+cards[4]+" | "+killed), "REPEAT  4")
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
	// Or the clerk takes the card that is in no book out of the list.
	v.write("pile", cards[1]+"\n")
	v.expect(v.run(scan+"town"), "1 REPEAT")
	// With another stray card, it is another pile.
	v.run("grep -v '^3,' town >smaller")
	v.write("pile", cards[1]+"\n"+cards[3]+"\n")
	printed, _ := v.try(scan + "smaller")
	v.expect(printed, "SECOND CARD")
	// A stray card is taken out, and then the other book is added.
	v.run("grep -v '^[56],' town >smaller")
	for _, pile := range [][]string{{cards[4], cards[5], cards[6]}, {cards[4], cards[5]}} {
		v.write("pile", strings.Join(pile, "\n"))
		v.try(scan + "smaller")
	}
	v.expect(v.run(scan+"town"), "1 ACCEPT", "1 REPEAT")
}
