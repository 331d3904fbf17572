package main

import (
	"bufio"
	"encoding/base64"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"testing"

	"referendum/internal/base/must"
	"referendum/internal/lab/livetest"
)

// TestTheClerksPageStartsAsItsGuideSays leaves the page's screens to its own package.
func TestTheClerksPageStartsAsItsGuideSays(t *testing.T) {
	t.Parallel()
	f, v, guide := livetest.StartVillage(t, withLatePaper()), &vote{shell: newShell(t)}, readGuide(t, "clerk.md")
	cards := openDesk(t, f, v.dir)
	for i, name := range []string{"chair.key", "clerk.key"} {
		seed := f.Officials[f.Manifest.Top][i].Seed()
		v.write(name, "referendum secret key v1 "+base64.StdEncoding.EncodeToString(seed[:]))
	}
	v.write("typed", "one long phrase\none long phrase\n")
	v.run("mv pollbook.csv deskbook.csv")
	v.follow(guide, "Lock an official's key", "chair.key", "chair.key <typed")
	v.expect(v.follow(guide, "Prepare the computer", "NORTH", "M0", "clerk.key", "clerk.key <typed"), "can now register")

	page := v.command(t.Context(), "exec "+strings.Replace(guide.take(t, "sh", "Start the page"), "NORTH", "M0", 1))
	printed := bufio.NewReader(must.Get(page.StdoutPipe()))
	must.Do(page.Start())
	lastWord := func() string {
		words := strings.Fields(must.Get(printed.ReadString('\n')))
		return words[len(words)-1]
	}
	address, code := lastWord(), lastWord()
	post := func(to, name, value string) (*url.URL, string) {
		request := must.Get(http.NewRequestWithContext(t.Context(), http.MethodPost, to, strings.NewReader(url.Values{name: {value}}.Encode())))
		request.Header = http.Header{"Origin": {strings.TrimSuffix(address, "/")}, "Content-Type": {"application/x-www-form-urlencoded"}, "Accept-Language": {"rm, it-CH;q=0.8"}}
		response, err := http.DefaultClient.Do(request)
		must.Do(err)
		defer response.Body.Close()
		return response.Request.URL, string(must.Get(io.ReadAll(response.Body)))
	}
	entered, _ := post(address, "code", code)
	_, answer := post(must.Get(entered.Parse("scan")).String(), "card", cards[7])
	v.expect(answer, "Accettare")
	must.Do(page.Process.Signal(os.Interrupt))
	if err := page.Wait(); err != nil {
		t.Errorf("Ctrl-C gives %v", err)
	}
	v.expect(v.run("referendum voted 7 --office M0 --poll-book deskbook.csv"), "is registered for paper")
	guide.checkAllRan(t)
}
