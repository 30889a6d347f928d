# `council successor` admits a key of its predecessor

**Found by** a model that tested the runbooks.

**How it showed.** A descriptor that was left over from the first ceremony put a retired key into the new genesis, with no message.

**Cause.** The command never compared the descriptors with the predecessor's memberships.

**Fix.** It refuses a signing or transport key of any of them, and names the file. That includes the last membership, which the successor retires, and so every convicted key.

**Test.** `TestScripts/ceremony`.
