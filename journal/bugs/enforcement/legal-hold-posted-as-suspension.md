# A legal hold was posted as a suspension

**Found by** a model that tested the release's connectors.

**Symptom.** `governance place-hold` gave `principal.suspended`, without the hold's name.

**Cause.** `FindEvent` takes every immediate change for a suspension, and holds became immediate later.

**Fix.** The notifier reads the change set, and posts `hold.placed` with `legal_holds`. `FindEvent` is unchanged, because released clients check each listed entry with it.

**Tests.** `TestLegalHoldIsNotPostedAsASuspension`.
