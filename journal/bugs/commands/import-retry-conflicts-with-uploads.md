# The retry of a large import conflicted with its own uploads

**Found by** a model that read the connectors.

**Symptom.** An import ended between its uploads and its proposal, and one of its rows then changed. The retry with `--id` exited 1: "already used for other content".

**Cause.** The parts hold the values that the changes replace, and only a logged proposal made a retry use the earlier values.

**Fix.** A retry without a logged proposal looks for its first uploads, and computes its changes in the state of that entry. It gets the answer that the first proposal would have got, such as `stale_proposal`.

**Costs.** Eight more reads for a proposal of over 30 KiB with `--id`. A row that changed between the first read of the registry and the upload still gives the conflict, and needs a new ID.

**Tests.** `TestScripts/import_retry_uploads`.
