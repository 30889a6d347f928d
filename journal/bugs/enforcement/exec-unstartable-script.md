# `exec` and `proxy` redeemed approvals for a command or service that could not start

Found by a model that tested the connectors. Scripts with CRLF, a byte order mark, no `#!` line or a missing interpreter each cost an approval. So did a service that was down.

**Cause.** `exec` looked only at the file's mode, and the proxy connected after the redemption.

**Fix.** `checkExecutable` follows `#!` lines, also through `env`, and checks an ELF file's headers and loader. A script without `#!` is refused, since it may not be meant for `sh`.
The check runs nothing, so it misses a static binary of another architecture, a missing shared library, and a file that changes afterwards.
The proxy checks the parameters, connects, and then redeems. It connects again if that took over 1 s. The cost is that a replayed approval on a route without a body opens a connection to the service, which carries no request.

**Test.** `TestExecLeavesApprovalUnusedIfCommandCannotStart` in `test/enforcement`, and `TestUnreachableServiceLeavesApprovalUnused` in `enforce`.
