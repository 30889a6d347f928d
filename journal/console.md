# Keeping the console truthful

Each fault of the first console showed an old or partial fact as the present one.

| Fault | Cause | Now |
|---|---|---|
| Green while the process was frozen | A fetch from a stopped process waits, and only a failed fetch raised the alert | A timer in the page checks the age of the last poll |
| An outage when the reader was suspended | A refusal counted as an unreachable member | More than f equal refusals are reported as the reader's problem |
| A dead leader | Without a quorum no view change happens, so the others keep naming it | It must also answer, or have proposed the latest block |
| Other signers than in the download | The download fetched a second proof, under a newer header | The file travels with the fields that describe it |
| Decided requests pending, used approvals approved | A row was one entry | Each open row gets its request's history; final ones are cached |

## Search

The page and the members had separate lists of fields, so most visible text could not be found. Both now use
`api.DescribeEntry`. Two kinds of text are in no single entry: a later status, and the diff of a proposal in several parts.

| Option | Result |
|---|---|
| Members look up the history of each scanned entry | 16,384 index lookups a call, for a few matches |
| The console keeps such words to itself, and filters | A search for `denied` would download every entry |
| Members return the entries that could match, and the console filters by what it shows | One extra flag; proposals are rare, so all of them are candidates |

Chosen: the last, but for approvals. Under load they are nine entries in ten, so as candidates for `revoked` they filled every
page, and one search could cover only 512 approvals. A member now looks up an approval's use when the match depends on it, and
ends a scan after 250 ms. With 31 members at 300 requests a second on one busy machine, `revoked` then covered the whole log
of 14,600 entries in 1.2 s, a word with no match in 0.2 s, and the newest page took 17 ms (one run each). A refresh repeats the whole search. Fetching only newer entries was rejected, because an old row can start
or stop matching when its approval is used. The wait between refreshes is three times their duration, at least 2 seconds.

## What the screenshots showed

The browser tests passed while an empty list of pending requests stayed at "Loading": it was encoded as `null`, and the
exception ended that refresh loop. They also passed with `redeemed` above the certificate of the pending entry, which now
names the outcome that it proves. `BULWARK_TEST_SCREENSHOTS=DIR go test ./internal/console` saves the pictures.

Isolating a whole field is not enough for right-to-left text: inside `["مفتوح",20,90]` the numbers still move to the left of
the word. Names and parameters isolate each right-to-left run. A justification is prose, and keeps its own direction.
