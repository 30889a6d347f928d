# `put-members` refused a key rotation of members of an earlier release

**Found by** a model that tested the upgrade.

**How it showed.** After `member rotate` on three of four members of 263f522, the new command counted one member as holding its proposed keys.

**Cause.** The [guard](replace-same-address-halts.md) reads the keys from `GetStatus`, in which earlier releases list none.

**Fix.** For a member that lists none, the command makes a TLS handshake under the proposed transport key. A member loads both keys of a generation together. Trusting the address again would have brought back the guard's bug.

**Test.** `TestCurrentCommandsRotateTheKeysOfReleasedMembers`, which also requires the refusal of new machines at the same addresses.
