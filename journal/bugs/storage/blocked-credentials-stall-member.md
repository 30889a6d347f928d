# A credential process that hung stopped a member's probes and backfill

A model that tested the storage found it (`test/cases/storage/blocked_credentials_stall_member`). While the AWS profile's `credential_process` hung, a member that could not read
its evicted entries counted as having the whole log and ignored SIGTERM, and a wiped member backfilled nothing from its peers.

**Cause.** The S3 library runs the process without a timeout, under a lock that later requests take regardless of their contexts.

**Fix.** Each request first calls `credentialProvider.refresh`, which waits for one shared retrieval until the request's context ends or the retrieval is 30 s old. The library only gets the stored result.
A retrieval that has not ended is replaced after 1 minute, then 2, 4 and so on, so a member recovers even if the first process never ends.
A timeout inside the library's call was rejected: the library detaches that call from the context, so a shutdown would still have waited for the timeout.

**Test.** `TestBlockedCredentialProcessBlocksNoRequest` hung without the fix. `TestProcessCredentialsAreCachedUntilExpiration` covers the cache, which has moved out of the library.

**Cost.** A process that takes over 30 s now fails the request. The library offers no way to kill it, so an outage of a day leaves 11 processes, and if none of them ever ends, recovery can take as long as the outage did.
All pages of a listing use the credentials of its start, unless another request renews them.
