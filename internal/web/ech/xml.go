package ech

import (
	"encoding/xml"
	"slices"
	"strings"

	"referendum/federation"
)

// These types are the elements of the standard, in the order of its schemas.

// The standard's codes, and its limits on texts, in characters.
const (
	messageType = "1198"
	newMessage  = 1

	ofPeople, ofPeopleAndAreas, ofPeopleAndCantons = 1, 4, 5

	maxName, maxTitle = 100, 700
)

type document struct {
	XMLName   xml.Name `xml:"delivery"`
	Namespace string   `xml:"xmlns,attr"`
	Headers   string   `xml:"xmlns:eCH-0058,attr"`
	Rights    string   `xml:"xmlns:eCH-0155,attr"`
	Header    header   `xml:"deliveryHeader"`
	Body      body     `xml:"voteBaseDelivery"`
}

type header struct {
	Sender      string      `xml:"eCH-0058:senderId"`
	ID          string      `xml:"eCH-0058:messageId"`
	Type        string      `xml:"eCH-0058:messageType"`
	Application application `xml:"eCH-0058:sendingApplication"`
	Date        string      `xml:"eCH-0058:messageDate"`
	Action      int         `xml:"eCH-0058:action"`
	Test        bool        `xml:"eCH-0058:testDeliveryFlag"`
}

type application struct {
	Manufacturer string `xml:"eCH-0058:manufacturer"`
	Product      string `xml:"eCH-0058:product"`
	Version      string `xml:"eCH-0058:productVersion"`
}

type body struct {
	Canton    int        `xml:"cantonId"`
	Day       string     `xml:"pollingDay"`
	Votes     []voteInfo `xml:"voteInfo"`
	Entries   int        `xml:"numberOfEntries"`
	Extension *extension `xml:"extension"`
}

type voteInfo struct {
	Vote    vote         `xml:"vote"`
	Circles []circleInfo `xml:"countingCircleInfo"`
}

type vote struct {
	ID       string   `xml:"voteIdentification"`
	Main     string   `xml:"mainVoteIdentification,omitempty"`
	Other    *namedID `xml:"otherIdentification"`
	Domain   domain   `xml:"domainOfInfluence"`
	Day      string   `xml:"pollingDay"`
	Titles   []title  `xml:"voteTitleInformation"`
	Majority int      `xml:"decisiveMajority"`
	SubType  int      `xml:"voteSubType"` // 1, or 2 for a counter-proposal and 3 for a tie-break
}

type namedID struct {
	Name string `xml:"idName"`
	ID   string `xml:"id"`
}

type domain struct {
	Type string `xml:"eCH-0155:domainOfInfluenceType"`
	ID   string `xml:"eCH-0155:domainOfInfluenceIdentification"`
	Name string `xml:"eCH-0155:domainOfInfluenceName"`
}

type title struct {
	Language string `xml:"language"`
	Text     string `xml:"voteTitle"`
}

type circleInfo struct {
	ID     string      `xml:"countingCircle>countingCircleId"`
	Name   string      `xml:"countingCircle>countingCircleName"`
	Type   string      `xml:"countingCircle>domainOfInfluenceType"`
	Result *resultData `xml:"resultData"`
}

type resultData struct {
	Voters voters `xml:"countOfVotersInformation"`
	// The two versions differ only in the names of these.
	CardsV1    *cards `xml:"votingCardInformationType"`
	Cards      *cards `xml:"votingCardInformation"`
	CompleteV1 *bool  `xml:"fullyCountedTrue"`
	Complete   *bool  `xml:"isFullyCounted"`

	Turnout  string        `xml:"voterTurnout,omitempty"`
	Received uint64        `xml:"receivedVotes"`
	Invalid  uint64        `xml:"receivedInvalidVotes"`
	Blank    uint64        `xml:"receivedBlankVotes"`
	Valid    uint64        `xml:"receivedValidVotes"`
	Yes      *uint64       `xml:"countOfYesVotes"`
	No       *uint64       `xml:"countOfNoVotes"`
	Options  []optionCount `xml:"optionResult"` // in place of those two, and only in a [plurality]
	Named    []namedCount  `xml:"namedElement"`
}

type voters struct {
	Total     uint64     `xml:"countOfVotersTotal"`
	Subtotals []subtotal `xml:"subtotalInfo"`
}

type subtotal struct {
	Count uint64 `xml:"countOfVoters"`
	Type  string `xml:"voterType"`
}

type cards struct {
	Online uint64 `xml:"countOfVotingCardsReceivedByEvoting"`
}

type namedCount struct {
	Name  string `xml:"elementName"`
	Count uint64 `xml:"countOf"`
}

// titles has the first wording in each language that two letters can name.
func titles(ref *federation.Referendum) (all []title) {
	for _, w := range ref.Wordings() {
		language, _, _ := strings.Cut(strings.ToLower(w.Language), "-")
		if len(language) == 2 && !slices.ContainsFunc(all, func(t title) bool { return t.Language == language }) {
			all = append(all, title{language, shorten(strings.Join(w.Paragraphs(), " "), maxTitle)})
		}
	}
	return all
}

func shorten(text string, limit int) string {
	if characters := []rune(text); len(characters) > limit {
		return string(characters[:limit-1]) + "…"
	}
	return text
}
