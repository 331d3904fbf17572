package protocol

// MaxAnswers is how many runs in a row a voter answers at one door without receipts. At the next
// invitation it turns to another door, so an office must void fewer than that by choice.
const MaxAnswers = 6
