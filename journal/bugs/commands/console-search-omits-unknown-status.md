# The console's search omitted rows whose status it could not read

- **Found by** a model that tested the console: `test/cases/tools/console_search_omits_unknown_status`.
- **Symptom.** While the console reached at most f members, a search for `unused` said that no entry matches.
- **Cause.** The terms were compared with a row that had no status.
- **Fix.** Such a row stays, marked `may have changed`, if it matches with any status that it can reach. Members select their candidates with the same function.
- **Test.** `TestSearchKeepsARowWhoseStatusIsUnknown`.
- **Cost.** None.
