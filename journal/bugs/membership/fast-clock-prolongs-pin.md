# A confirmation from a fast clock lasted up to 60 days

**Found by** a model that collected the manual's caveats.

**Symptom.** A machine whose clock was 20 days fast confirmed its `council.json`. After the clock's correction, the file stayed trusted for 50 days.

**Cause.** The record had the local time, and a reader cannot tell later that it was wrong.

**Fix.** The writer compares its clock with those that the members report beside the confirmation. If it is over an hour ahead of the latest of at least f + 1, it records their time.
The guard, the client's cache and `council update` share that rule. So does the cache of `request`, which a model that tested the fix found missing (`TestRequestFromAFastClockCachesTheMembersTime`).

| Option | Why not |
|---|---|
| The time of the certified header | The log's time omits a suspension of all hosts, which would then make every short limit expire. |
| Store both times | On day 31, a corrected clock reads what a clock that is still fast reads on day 11. |

**Cost.** While a clock stays fast, the limit is shorter by its lead. Records of earlier programs keep their time until they are renewed.

**Tests.** `TestConfirmationFromAFastClockLastsNoLongerThanTheLimit`, `TestCacheDatesAConfirmationByTheMembersIfTheClockIsFast` and `TestOnlyTheLatestOfEnoughClocksBackdatesAConfirmation`.
The first was an expected failure that wrote the false record itself, which no reader can detect. It now lets a guard write it.
