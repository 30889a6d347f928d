# Followers stalled each correct leader in turn with reminders

A model that tested the fifth release found it on real processes. Two of seven members each sent the leader 400 cut requests a second, with 256 timed entries in each.
The leader answered every entry with a manifest request, stalled and was replaced, and so was the next. 302 of 386 calls waited over 1.2 s.

**Cause.** Replies had a budget, but the requests that a peer's message causes had none, and the entries could repeat. A repeated manifest likewise caused up to 16 batch requests each time.
So did cuts that name what nobody sends, and those requests go to honest peers, which stop reading a member above 1,000 frames a second.

**Fix.** The entries of a cut request are distinct and sorted. A member sends one peer at most 250 requests of each kind a second, after a burst of 125.
Only the manifest requests to the leader are exempt, since the leader is timed on its answers.

**Tests.** `TestFloodOfRemindersCausesFewRequests`, `TestRepeatedManifestCausesFewRequests` and `TestCutsThatNameWhatNobodySendsCauseFewRequestsToAPeer`.
