# The archive's region, credential process and plain HTTP

All three were found by reading the code beside that of minio-go 7.4.1.

| Fault | Cause | Fix |
|---|---|---|
| `https://s3.eu-west-1.amazonaws.com/...` without `region` was addressed as `us-east-1`. | The client takes the region from the host name only if it is given none, and we always gave the default. | The order is now the setting, the host name, the default. Giving none would make the client ask the bucket for its location, which needs another permission. |
| A `credential_process` with a quoted path, or without an argument, failed. | The client splits the command at every space, and requires two words. | The package reads that setting and runs the command itself. Static keys and SSO still come first, and stay with the client. |
| An `http://` archive sent the log in plain text. | Nothing refused it. | Outside loopback it needs `allow_plain_http`, which is for a network that is encrypted in another way. |

The command is split at spaces outside quotes, and a backslash is an ordinary character. `sh -c` would break an image without a shell. The library go-shellwords was read and not used:
it treats a backslash as an escape, which breaks a Windows path that works today.

A `credential_process` of the default profile that fails is now an error. It used to make requests anonymous.

**Tests.** `TestRegionComesFromTheConfigurationOrTheURL`, `TestCredentialProcessAcceptsQuotes`, `TestFailedCredentialProcessIsReportedWithoutItsSecrets` and `TestPlainHTTPNeedsLoopbackOrAnOption`. None contacts AWS.
