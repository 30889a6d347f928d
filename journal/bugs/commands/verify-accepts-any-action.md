# `verify` without `--action` accepts an approval of any action

**Found by** a model that collected the manual's caveats. It is open.

**Symptom.** `bulwark verify CERT && act` acts on any valid approval. The command only warns.

**Cause.** Both flags are optional in the documented command line, and scripts rely on exit code 0 for that form to check a certificate that they have just received.

**Why no fix is possible.** The command-line contract is `verify --council F [--action A] [--resource R] CERT`, with exit code 0 for an approval, and 1 for one that is expired or for another action or resource.
Without a flag there is no other action, so the contract requires 0, and no promise says otherwise. The answer is also true: the command prints the action and the resource that it has verified.
Only the caller knows which action it is about to take, so no check can replace the flag.

| Option | Why not |
|---|---|
| Require the flags, or a new `--any-action` | It changes the exit code of the contract's own command line, which scripts use to check a certificate that they have just received. |
| Decide by whether the output is a terminal | One script would have two meanings. |
| Require the flags only for a certificate of another principal, or an old one | `verify` has no key, and the wrong approval can be new and one's own. |

`exec` accepts parameters that its command ignores for the same reason: it cannot see which variables a program reads, and refusing every parameter without an `--expect` would stop each script that reads them. `--no-other-parameters` is that refusal.
Allowing only the parameters whose variable the command line names would still stop scripts that pass a parameter for the policy alone, such as `mode=2` with a command that reads nothing. Outside scripts do that.
Such a call has the same inputs as the mistake, in which a policy allows `mode=test` and the command ignores the mode: a parameter that the policy reads, and a command that reads nothing. Only the command's meaning differs, so no default can refuse one and run the other.

**Tests.** `TestVerifyWithoutAnActionAcceptsNoApproval`, an expected failure.
