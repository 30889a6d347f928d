# User trial

A model that wrote none of the code did this trial; no person took part. It installed both programs outside the checkout
and worked from the README and docs/ as an engineer, a reviewer, an administrator and a regulator, on a council of 7.
It then read the code against the specifications and libraries that it relies on.

## What got in the way

| Role | Problem | Change |
|---|---|---|
| Administrator | No command listed principals, so revoking a lost key needed its `.pub` file. | `bulwark principals`. Keys can be named by fingerprint, and `rotate-key` finds a principal's only key. |
| Regulator | An accepted governance entry showed only base64: nobody could read who had been given a role. | `get` shows the changes. |
| Regulator | `audit search --resource 'floodgate/*'` said "No entry matches" in a log of floodgate requests. | A pattern also matches ancestors, as a policy's `in` does. |
| Regulator | `--since 7d` was refused, although policies write durations that way. | One parser for both. |
| Regulator | Every file of a tile export had mode 0600, so no web server could read an update. | Files take the directory's permissions. |
| Regulator | A CSV export passed a requester's escape sequences through. JSON passed C1 controls and U+202E. | Both are escaped. |
| Engineer | `--id` takes only a UUIDv7, and no command made one, so a script could not save it first. | `bulwark new-id`, which the error names. |
| All | A byte order mark broke private keys, member configuration and the lab's input files. | One function, now `codec.DecodeText`, decodes them. |
| All | Unclear errors: Cedar's `exact got  want ;`, a refusal as raw JSON, and `keygen` suggesting ssh-agent. | Reworded. |

The list of principals is the answer of f + 1 members and not a certificate. Rebuilding it from the log would be
certified, but needs the auditor role and a replay. A reviewer still sees the exact keys in the proposal.

These worked as documented: requests, retries, urgent and break-glass requests, reviews, `exec`, the curl recipe, the Go
client from another module, CSV import, the monitor, proofs, replay, the console, each fault kind of the lab, and deleting
a member's `data/` or replacing it with another member's.

## Against the specifications

| Source | Mismatch | Change |
|---|---|---|
| Cedar's grammar, cedar-go 1.9.3 | Cedar ends a `//` comment at a carriage return, and cedar-go only at a line feed. `permit(...);␍// note␍forbid(...);` compiled to one policy, **silently dropping the forbid**. | A carriage return inside a line is refused. |
| The same | cedar-go has no templates, and accepts `/* */`. | In the policy guide. |
| C2SP tlog-tiles, checkpoint, cosignature, proof and signed-note | The encodings match. The log has no key of its own, cosignatures carry the block's time, and bundles are not compressed. | Deliberate, and now listed in the auditor's guide. |
| Connect | A message over the size limit gets `resource_exhausted`, which the API page said to retry. | In the API page. |
| S3, minio-go | The archive needs ordered listings and immediate range reads. A killed upload leaves its parts. | In the storage page. |
| ssh-agent | A refusal to sign carries no reason. | The error lists the usual causes. |
| fsync | `keygen` synced a new key but not its directory. | It does now. |
| fsync on Linux | After a failed fsync, the unwritten pages stay in the cache, and a restarted member would take them for durable. | A failed fsync evicts the file's clean pages. Not tested on a failing disk. |

## Left as it is

- A `forbid` that names a foreign entity type, such as `User::"ada"`, is refused, although it is valid Cedar. It could
  never apply.
- `floodgate/north/../south` is a descendant of `floodgate/north`. Names are not paths, and `exec` compares them exactly.

## Second trial

A model took the same roles, on 7 members, after the fixes above. All finished.

| Role | What got in the way | Fix |
|---|---|---|
| Regulator | `audit search` did not show what a review or redemption was for, and `audit prove` left out the reviewers and policies. | Both are shown. |
| Reviewer | `pending` and the console showed a proposal only as "governance". | A summary in both, and all changes in the console's details. |
| Reviewer | `needs 2 engineer` does not count down, because it comes from the certified pending entry. | The guide says so. |
| Administrator | No command listed the registered resources. | `bulwark resources` |

## Third trial

A fresh model that saw only the README and the manual did this trial at `a789b233`; no person took part. It deployed 7 members by the deployment guide, did an engineer's and an auditor's jobs, and
explained the path of a request correctly. These confused it:

| Role | What got in the way | Fix |
|---|---|---|
| Administrator | The deployment guide led to an import with `--suspend-missing engineer`. With only new staff in the file, that proposed to suspend the administrator `eve`, in the last of nine unmarked lines. The page never created its `desk-0` and `desk-1`. | The page starts with a whole first file and no flag, and a test runs it. The diff marks `SUSPENDS`, `REVOKES` and `LOSES` for a privileged role. |
| Reviewer | The review of a newly enrolled key was denied with "has none of the roles", which was false. `pending` said only `no`. | Both name the enrollment delay and its end, from the principal's record, on which a quorum agrees. The reason's general text now covers keys. |
| Engineer | A typing error and a value out of range both got "no policy permits the request". | The command and the guide say what to check and whom to ask. They name no permit, because engineers may not read the policy. |
| Engineer | `request --out` saved a pending certificate silently, and `exec` then said that it "does not approve an action". | The report, `exec` and `redeem` print the `get --wait --out` command. |
| Reviewer | The deciding review printed `PENDING`, then `ACCEPTED`, and never that the request was approved. | `review` labels the first as the state before, and ends with the state after. |
| Responder | No page had a whole break-glass command, and `acknowledge` rejected `--yes`. | The engineer's guide has one, which a test runs. `acknowledge` asks for confirmation, as `review` does. |
| Auditor | `export --out z2.csv` wrote JSON Lines. "Takes part" and `result follows` were not explained. | The extension selects the format. The guide explains both. |
| Operator | `doctor --dir`, as the guide has it, warned that the quorum was not checked. | The warning and the guide say where to check it. It stays a warning, since the check is really missing. |
| Evaluator | No page explained a leader's failure briefly, and the protocol page used terms before it defined them. The glossary lacked eight terms, no page showed `REDEEMED` or `FAILED`, and the README counted wrong answers that the known issues did not mark. | All are rewritten. |

The fixes have tests, but no further model has tried them.
