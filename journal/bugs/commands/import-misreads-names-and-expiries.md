# An import misread names, expiries and shifts in silence

**Found by** a model that tested the release with files as other systems export them. Mechanical variants of three sample files then found the role `engineer.`.

**How it showed.** `Eng.0900` became a second principal with the leaver's expiry, and `eng.0900` kept access. A time under `ExpiresAt` became an attribute. A rota for a permanent role restricted nothing.
One empty `starts_at` granted the role at once, and deleted the current shifts of the others in the file. A revoked person's shifts were dropped without a word.

**Cause.** The parser saw only the files, and nothing compared a row with the registry before it became a change, which has no line number. An empty bound meant "none" in a rota too.

**Fix.** The roster keeps each row's line, and `Roster.Check` compares the rows with one listing of the registry. It refuses those cases and their kind: a resource or an ancestor in another case, lost leading zeros,
a rounded number, a date in any untyped column of a principal, an empty expiry of a shift, and a file with one bound's column that would erase the other bound. What can be intended, such as ending a current shift, gets a warning.

**Rejected.** Matching names without regard to case, and guessing that a header means `expires_at`. Both guess, and policies compare names byte for byte.

**Cost.** An import lists all principals if it has one, and the resources below the nearest common ancestor of its own that has any. A first version listed all resources, which is about 1,000 pages for 500,000. A date such as a hiring date needs `:string`.

**Test.** `TestRowWithoutItsApparentEffectIsRefused`, `TestCellThatWouldNotLimitAccessIsRefused`, `TestRotaWarnsOfEffectsThatItsRowsDoNotShow` and the script `import_rota`.
