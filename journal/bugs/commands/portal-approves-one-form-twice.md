# The portal approved one form twice

**Found by** models that tested the portal in Chromium.

**How it showed.** After a lost answer, the page said that sending the form again could not count twice. It did after a reload, after the portal's restart, after eight other drafts, and after a load balancer's 429.
A retry after five minutes blamed the machine's clock. After a review's unknown outcome the buttons were hidden, and the warning stayed beside "approved".

**Cause.** The ID lived in a draft in the portal's memory, which the page named by an assertion in its own. The page also took any status below 500 for a final answer.

**Fix.** The page stores the form and its ID in `localStorage` before it sends them, and a retry has the portal draft the request again under that ID. Only an answer with status 200 ends the unknown outcome: an entry, or `refused`.
A retry gets `refused` only once its ID has expired. The page lists the open ones, and confirms a response when the history shows it.

**Rejected.** Storing the signed request, which would spare the second touch. It would leave a signed request on a shared device, and would fail once its passkey had been replaced.

**A mistake.** The first version compared forms by their sorted lines. A model that tested it swapped two values in JSON of several lines, and got the earlier form's approval.
Only resources and `NAME=VALUE` lines are now sorted, which `TestFormWithOtherValuesIsNoRetryInChromium` shows.

**Cost.** A retry needs the passkey again.

**Test.** `TestFormWithAnUnknownOutcomeIsApprovedOnceInChromium`, `TestUnknownOutcomeOfAReviewCanBeResolvedInChromium`, `TestFormWithItsIDGetsTheSameEntryAfterARestart` and `TestOnlyAnExpiryEndsTheUnknownOutcomeOfARetry`.
