# Recovery replies under retired transport keys hid a rollback

**Found by** a model that tested the leads of the review of 263f522.

**Symptom.** A member that was restored from before a rotation voted in the epoch whose votes its WAL lacked, although all its peers held those votes.

**Cause.** Only its connection authenticates a recovery reply. A member without a confirmed membership kept each reply under the sender's ID, and counted it
once a later membership was confirmed. It then never asked that peer again.

**Fix.** A reply is kept with the transport key that its connection had proved, and counts only if the confirmed membership names that key.
Dropping the replies at a membership change would not do, because a connection outlasts the retirement of its key for a short time.

**Test.** `TestRecoveryReplyUnderARetiredKeyDoesNotCount`, and the case `record/retired_keys_hide_rollback`.
