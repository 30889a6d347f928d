# One member's refusal replaced the status table

- **Found by** a model that read the [fix for refusing members](answering-member-reported-unreachable.md).
- **Symptom.** With one survivor whose clock was an hour ahead, `status` and `doctor` printed only `refused (expired)` and exited 1. Neither said that the other members were down.
- **Cause.** If no member gave its status, any refusal was taken for the council's refusal of the principal.
- **Fix.** That needs f + 1 refusals of the key. Otherwise the table shows each refusal in its member's row, which also covers a survivor whose old state lacks the key.
- **Test.** `TestOnlyAnAgreedRefusalOfThePrincipalReplacesTheStatuses`.
- **Cost.** `status` with a wrong key exits 0 if at most f members answer.
