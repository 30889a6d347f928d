# The portal gave the wrong certificate, and hid reasons and results

**Found by** a model that used the release's portal in Chromium at phone width.

| How it showed | Cause | Fix |
|---|---|---|
| Download of a reviewed approval gave the pending entry's certificate. | The view held the proof of the opened index. | It holds that of the decision once there is one. |
| A reviewer got no buttons and no reason, and Cancel was offered for a request that a passkey cannot cancel. | The buttons followed whether any key of the reader could approve. | Dry runs with the session's passkey decide, and the page shows the cause. They are cached for 10 s, or until the next entry of the request. |
| One person's suspension showed on other people's pages. | The shared poll used the last viewer's key. | A poll whose key is refused is discarded, that session's key is checked at its next call, and another viewer's key is used. |
| A search for a resource missed the freeze of its ancestor. | A search matched text alone. | An entry with a lease or a freeze also matches the resources below its own, at members too. |
| A fleet's summary hid a reservoir among 499 valves. | It gave the first and the last name. | The page lists the groups, smallest first. |
| `valve/*` and `a, b` were approved as names. | The form had its own parser. | It uses that of `--resources-file`. |
| A reload lost a new passkey's enrollment. | Only the page held it. | The browser stores it until that passkey signs in. |
| A sign-in without a quorum did not say what remains possible. | It had the message of any read. | It has its own. |

Smaller fixes: a linked search comes first on the page, a denial that arrives after its dialog was closed is shown, a cancelled request reads `cancelled`,
a justification is limited in bytes and keeps its line breaks, and Back does not reopen a closed entry.

**Test.** `TestRequestHistoryInChromium`, which had asserted the pending certificate; `TestPortalOffersOnlyResponsesThatCountInChromium`, `TestPortalShowsALateDenialAndLimitsTheJustificationInChromium`,
`TestFleetSummaryAndLinksInChromium`, `TestSuspensionOfTheLastViewerDoesNotShowToOthers`, `TestSignInWithoutMembersSaysWhatRemainsPossible` and `TestPortalNamesTheCauseOfABadForm`.
