# A client of fewer members than a quorum gave stale answers

**Found by** a model that collected the manual's caveats.

**Symptom.** With `Options.Members` of two of four members, one faulty and one lagging, `Get` reported a certified request as not found.

**Cause.** The router fell back on f + 1 members for a claim that needs a quorum.

**Fix.** There is no fallback. Once every listed member has made such a claim, a read ends as an unknown outcome with the cause `ErrTooFewMembers`. Certificates and other refusals work as before.

**Rejected.** Asking the unlisted members, since the option may reflect a firewall. An option to trust the listed ones, since an honest member lags too.

**Cost.** Such a client cannot read the policy, the registry or a dry run, and so cannot check a proposal.

**Test.** `TestClientOfFewerMembersThanAQuorumReportsNoCertifiedRequestAsMissing`.
