package timing

import "time"

// The times of a notice, which a voter leaves who was kept out.
const (
	// NoticeWait is how long a replica keeps a voter waiting for its notice to reach the log.
	NoticeWait = 5 * time.Second
	// NoticePatience is how long a visit goes on for the sake of a notice, unless the office says that it is still closing.
	NoticePatience = time.Minute
)
