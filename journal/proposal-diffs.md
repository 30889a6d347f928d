# Showing what a proposal changes

A reviewer saw the whole new policy, or every row of an import. A removed `forbid` was visible only by its absence, and one
new administrator was one line in 4,000. A past membership was compared with today's, so a removal showed as six additions.

## Where the replaced values come from

| Option | Result |
|---|---|
| The current state | Right only while the proposal is pending and nothing else has changed |
| A digest in the proposal, and the values from a replay | Verified, but a diff would need every earlier governance entry: a scan of years of log |
| Members keep a history of the registry | More state, and an answer that no certificate proves |
| The values in the proposal, checked by the council | A certificate proves the diff offline. A proposal grows by what it replaces. |

Chosen: the last, which is also the precondition against stale proposals. Leaving out unchanged rows pays for the size.
Proposals without the values fall back to the first option while they are pending, and say so. A membership needs no
recorded value, since `council.json` holds every earlier one.

## What a plain diff hides

- Two added lines, `/*` and `*/`, remove every rule between them where the parser takes block comments. So the diff starts
  with the rules that were removed, changed and added, compared in Cedar's canonical form.
- A CSV row repeats its principal's key, and a reviewer could not tell it from a new one. The proposing command now drops
  the keys that are already held, so every key shown is new.
- A second change of one name can equal its recorded value and still undo the first. Each is compared with the one before.
- The marks for `admin` and `auditor` are repeated at the end, which is the part of a long diff that stays on the screen.
