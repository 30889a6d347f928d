# A request's reviews and use

`get` returned one entry, so it called a redeemed or revoked approval approved, and could not show a denier's reason.
Reviews and uses are entries of their own, under their signers' request IDs, and nothing led from a request to them.

## Finding the entries

| Option | Result |
|---|---|
| Ask the state machine | It forgets a use when the approval expires, and the reviews at the decision. Keeping them would grow the state with the log. |
| Scan the log from the request on | Correct, but a review may take 7 days and a use 30: up to 960 million entries at 300 a second, on each of 11 members. |
| List the reviews' indexes in the decision | A new entry format, no help for old entries, and nothing for uses, which come later. |
| A second key record in the segment index, under the cited request | 6 bytes for each accepted review or use, and one index lookup for each segment in the window |

Chosen: the last. The index format already allowed any number of key records, so its version stays. A segment of the
first release lacks the records, and reading its silence as "unused" would be a wrong answer. One marker record, with the
fingerprint that no key has, tells the two apart, and an unmarked segment is scanned. Only accepted citations are
indexed: anyone can log denied reviews of a request, and they would lengthen its history without bound.

## Trusting the answer

A certificate proves that a redemption happened. Nothing short of the whole range proves that none did. So the client asks
f + 1 members and takes the union of their verified entries, and a member answers only if it has a block of the last
3 seconds, or if the window closed before its newest block. What no certificate proves (the reviewers still needed, and
whether the window has ended) counts only when f + 1 members say the same. Members judge the expiry, because a client with
a wrong clock would otherwise call a live approval expired. `TestByzantineMembersCannotHideOrInventHistory` has f members at the
client's own site tell seven kinds of lie.

The call names requests by log index, not by ID. By ID, f + 1 members that lag by a few milliseconds would agree that a new
request does not exist. By index, such a member knows that it lags, and sends the client elsewhere.

With 31 members at 300 requests a second on one busy machine, a whole `bulwark get` process took 41 to 73 ms in six runs.

`get` keeps exit code 0 and the outcome `approved` for a used approval. Scripts use it to fetch a fresh certificate before a
retry of `redeem`, and only a redemption can prove that an approval was unused.
