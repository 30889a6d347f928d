# The help desk

**Problem.** Every joiner, leaver and lost laptop needed two administrators, whose keys can also replace the policy and the members.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How does the help desk propose? | With an ordinary governance request, whose pending entry requires the role `helpdesk`. | A new kind of request would have needed every verifier, export and released program to learn it. |
| How is the delay recorded? | The members set the key's review start when they apply the decision. | A time in the proposal could be spent while the proposal waits, before the owner sees a decision. |
| What happens to a review during the delay? | It is denied. | If it were kept and counted later, the help desk could approve and then wait. |
| An upgraded council already has a role `helpdesk`. | The switch sets the threshold to 0 if a principal holds the role or the policy names it. | Off everywhere would give every new council a set-up step, and on everywhere would hand out powers that nobody granted. |
| An enrolled principal is promoted. | The promotion is denied until administrators confirm or revoke each enrolled key. | Ignoring the key only for governance leaves the auditor's reads and the help desk's own role. Revoking it silently locks out an honest engineer. |
| Who can veto? | Any one of the staff. | Counting those who have not denied needs a scan of all principals. Administrators can remove a holder who abuses it. |

The scope is checked again at the decision, since the owner may have become an administrator meanwhile. The opposite order meets the rule on promotions.

Any principal can now make the members read a change set. Such a set is therefore at most 4 KiB, is charged by its size alone, and is checked for its scope before anything is compiled.
A self-suspension must change something, because each accepted one replaces the registry and empties its caches.

## Exports from HR

The reader assumed that a principal's row proves itself by its key. Without keys, `Total,2` and `Confidential,,` were valid principals, so the checks for such rows now cover people too.
A key under a misspelled header would have become an attribute, and is refused.

A set of only suspensions takes effect without review, so a truncated export with `--suspend-missing` would have suspended everybody at once. The import keeps one unchanged row in that case.
A new kind of change that only asks for a review was rejected, since it would not work before rules version 5. The row can make a pending change of that one principal stale.

## Limits

Two of the staff can still make requests as any engineer until somebody notices, and after the delay they can review. The log shows both, and the owner's notification is the defence.

**Tests.** `internal/state/helpdesk_test.go`, `TestExportWithoutKeysHasOnlyPeople`, and `TestScripts/helpdesk` and `import_leavers`.
