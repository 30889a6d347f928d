# Valid responses had more fields than a client decodes

**Found by** two models that tested the release, with a rota and with a batch of fleets.

**Symptom.** After a rota of about 26,000 grants, `principals` and most governance commands exited 4, also the import that would have undone it. `GetHistories` of 64 large fleets with results never ended.

**Cause.** A client refuses a response with over 131,072 fields, and members bounded pages only by items and bytes. Each byte of the packed `exit_codes` counts as a field. The problems and diagnostics of a dry run had no bound at all.

**Fix.** Released clients have that limit, so the members changed:

- A page of the registry also ends at half of the limit.
- `exit_codes` is not packed. Every protobuf parser reads both forms, and 64 fleets then count 128,000 fields whatever their codes. Shortening the batch was no option, because released clients require the progress of every request.
- A dry run lists at most 1,024 lines or 256 KiB of each kind, and the number of the rest.

**Not bounded.** `GetCouncil` returns all membership changes at once, which exceeds 16 MiB after about 2,000 changes of 31 members. A batch of 64 pending requests exceeds the field limit if each has about 680 reviews that no longer count. Both figures are estimates from the encodings.

**Tests.** `client/response_size_test.go` and `proto/bulwark/v1/largest_test.go`.
