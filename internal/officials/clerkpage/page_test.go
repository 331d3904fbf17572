package clerkpage

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"referendum/api/remote"
	"referendum/federation/federationtest"
	"referendum/internal/base/must"
	"referendum/internal/officials/canvass"
	"referendum/internal/officials/clerk"
)

// serve runs a page until the test ends, or stop is called.
func serve(t *testing.T, c Config) (_ *Page, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	p, ended := must.Get(Open(ctx, c)), make(chan struct{})
	go func() {
		defer close(ended)
		if err := p.Serve(ctx); err != nil {
			t.Error(err)
		}
	}()
	stop = func() {
		cancel()
		<-ended
	}
	t.Cleanup(stop)
	return p, stop
}

// ask sends a request as a browser on the page would, but for some headers, and follows no redirect.
func ask(t *testing.T, p *Page, method, path, form string, headers ...string) (*http.Response, string) {
	request := must.Get(http.NewRequestWithContext(t.Context(), method, p.Address()+path, strings.NewReader(form)))
	request.Header = http.Header{"Origin": {"http://" + p.host}, "Sec-Fetch-Site": {"same-origin"}, "Content-Type": {"application/x-www-form-urlencoded"}}
	for i := 0; i < len(headers); i += 2 {
		if request.Header.Set(headers[i], headers[i+1]); headers[i] == "Host" {
			request.Host = headers[i+1]
		}
	}
	request.Close = true
	response := must.Get(new(http.Transport).RoundTrip(request))
	defer response.Body.Close()
	return response, string(must.Get(io.ReadAll(response.Body)))
}

func TestOnlyItsOwnTabCanUseThePage(t *testing.T) {
	book := filepath.Join(t.TempDir(), "pollbook.csv")
	must.Do(os.WriteFile(book, fmt.Appendf(nil, "id,name,key\n1,Anna Rossi,%064x\n", 1), 0o600))
	client := remote.NewClient(federationtest.New(federationtest.Flat(30)).Manifest, remote.ClientConfig{})
	defer client.Close()
	p, _ := serve(t, Config{Client: client, Books: []string{book}, Timeout: time.Second})
	if !strings.HasPrefix(p.Address(), "http://127.0.0.1:") || strings.Contains(p.Address(), p.secret) {
		t.Errorf("the address is %s", p.Address())
	}
	find, discard, code := p.secret+"/en/find?q=rossi", p.secret+"/en/resident?book=0&id=1", "code="+url.QueryEscape(strings.ToLower(p.Code()))
	type attempt struct {
		allowed            bool
		method, path, form string
		headers            []string
	}
	for name, a := range map[string]attempt{
		"the access code":           {true, "POST", "", code, nil},
		"a search":                  {true, "GET", find, "", nil},
		"a reload":                  {true, "GET", find, "", []string{"Sec-Fetch-Site", "none"}},
		"a form":                    {true, "POST", discard, "discard=lost-01", nil},
		"the entrance":              {false, "GET", "", "", nil},
		"no code":                   {false, "POST", "", "code=", nil},
		"a wrong code":              {false, "POST", "", code + "A", nil},
		"the code from elsewhere":   {false, "POST", "", code, []string{"Origin", "http://127.0.0.1:1"}},
		"a wrong secret":            {false, "GET", find[1:], "", nil},
		"the code as the secret":    {false, "GET", p.code + "/en/find?q=rossi", "", nil},
		"a form without the secret": {false, "POST", discard[1:], "discard=lost-01", nil},
		"another host's name":       {false, "GET", find, "", []string{"Host", "rebound.invalid"}},
		"a link on another port":    {false, "GET", find, "", []string{"Sec-Fetch-Site", "same-site"}},
		"another page's form":       {false, "POST", discard, "discard=lost-01", []string{"Origin", "http://other.invalid", "Sec-Fetch-Site", ""}},
		"a form of no origin":       {false, "POST", discard, "discard=lost-01", []string{"Origin", ""}},
		"a file beside a signature": {false, "GET", p.secret + "/en/signature?name=../pollbook.csv", "", nil},
	} {
		response, text := ask(t, p, a.method, a.path, a.form, a.headers...) //nolint:bodyclose // ask has closed it
		if got := strings.Contains(text, "Rossi") || strings.Contains(text+response.Header.Get("Location"), p.secret); got != a.allowed {
			t.Errorf("%s gets through: %t, with %s", name, got, response.Status)
		}
		if !strings.HasPrefix(response.Header.Get("Content-Security-Policy"), "default-src 'none'") || response.Header.Get("Set-Cookie") != "" {
			t.Errorf("%s gets the headers %v", name, response.Header)
		}
	}
}

// Say panics for a key without a text, which must not first be seen on election day.
func TestEveryKeyHasAText(t *testing.T) {
	keys := []string{"return.signTitle", "return.warning", "return.differs"}
	add := func(prefix string, names ...any) {
		for _, name := range names {
			keys = append(keys, fmt.Sprint(prefix, name))
		}
	}
	for _, cause := range causes {
		add(string(cause)+".", "title", "hint", "signTitle", "warning", "differs", "refused", "notKnown", "doneTitle", "done")
	}
	add("ballot.", clerk.DueNow, clerk.DueAtOpening, clerk.NoLongerDue)
	for fact := range clerk.Facts {
		add("card.", fact)
	}
	for _, verdict := range clerk.Verdicts {
		add("", "verdict."+strings.ToLower(string(verdict)), "advice."+strings.ToLower(string(verdict)))
	}
	add("state.", clerk.HasVoted, clerk.IsHeld, clerk.WasDropped, clerk.HasNoVote, clerk.IsOwedPaper, clerk.IsOnPaper, clerk.HasNotVoted)
	add("cause.", "lost", "paper", "died", "other", "moved")
	add("return.", canvass.PollsOpen, canvass.WrongSum, canvass.TooMany, canvass.NeedsRecount, canvass.NeedsReason, canvass.Missing,
		canvass.UnknownID, canvass.PartlyUnopened, canvass.OverContested, canvass.GuestCounts, canvass.WrongRegistered, canvass.CloseToLast)
	for _, name := range append(must.Get(fs.Glob(os.DirFS("."), "*.go")), "pages.html") {
		for _, use := range regexp.MustCompile(`(?:Say[( ]|mistake\(|Key: )"([\w.]+\w)"`).FindAllStringSubmatch(string(must.Get(os.ReadFile(name))), -1) {
			add("", use[1])
		}
	}
	for _, key := range keys {
		t.Run(key, func(*testing.T) { languages[0].Say(key) })
	}
}
