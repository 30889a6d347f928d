# Unchanged keys were proposed, and a role's last expiry was not reported

**Found by** models that tested the release.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `add-keys`, `resume`, `confirm-keys`, `set-key-class` and `set-period --public-key` proposed the current value, and waited for reviewers. | Only the kinds that record a replaced value were compared. | A proposal of only such changes is compared too, unless its ID is logged. | The script `unchanged_keys` |
| `doctor` and `notify` missed a role whose last holder expires as a principal. | Only the ends of grants were examined, and an absent one counted as the earliest. | Each role ends with its grant or its principal, whichever is first. | `TestRoleGapFollowsTheExpiryOfItsLastHolder` |
| `rotate-key --new` reported "illegal base64 data" for an enrollment. | The file was parsed as a public key. | The error names `governance enroll`, which alone checks an enrollment's source. | The script `helpdesk` |
| A Parquet export refused the root of an ext4 volume. | Its search for foreign files failed at `lost+found`. | It passes over that directory if it is unreadable. | `TestExportPassesOverAnUnreadableLostAndFound` |
