# Importing principals from CSV

The import must equal the clean file or fail with the line and the cause. A misread attribute is worse than a refusal:
Cedar compares `"3"` and `3` as unequal, so a `forbid` would silently not match.

## Attribute types

| Option | Result |
|---|---|
| Infer the type of each cell, as `--context` does | A spreadsheet turns `007` into `7` and `true` into `TRUE` or `WAHR`. One column could hold three types. |
| Infer the type of each column | One dirty cell changes the type of 4,000 others, silently. |
| Strings only | Numeric rules become impossible. |
| A type in the header, with strings by default | A forgotten `:int` gives strings, silently. |

Chosen: the last, and a cell that looks like a number or a boolean in an untyped column is an error that names the fix.

## Variants

Two sample files were rewritten in 126 forms (62 and 64) that spreadsheets and people produce, and each was compared with
its clean file. On the first run 76 gave the expected result, 38 were refused with a named cause, 9 had changed
content or were passed through as typed, and 3 differed without a warning:

- A `Total` row in a resource file became a resource named `Total`. That was a real misread, and is now refused. In a
  principal file the missing key had already caught it.
- An added `remarks` column became an attribute (both files). That is what an extra column means here, and reviewers see it.

`1.00E+02` stays refused although its value is exact: the same format turns a 15-digit serial into `1.23E+14`. `1,200` and
`1.200` stay refused because each is 1200 in one locale and 1.2 in another. Windows-1252 is refused, not guessed, when a
cell is not valid UTF-8.

## Rows that were misread

A trial by a model found six files that imported without a word and meant something else. The first run of the 126 forms had missed them,
because each is a valid table with another meaning, not a damaged copy of the sample.

| File | Misread as | Now |
|---|---|---|
| The role `former admin` | The roles `former` and `admin` | Spaces no longer separate roles, and a role with one is refused |
| The role `Engineer` | A role that no policy names | Refused if it differs only in case from a known role |
| A title `Resource,North region`, or a second table | The header, or a row under the wrong columns | Any row that reads as another header is refused |
| A footer `Exported 8 Jan 2027` | A resource | Refused by the shape of its name |
| A column `frozen` | An attribute that the council overrides | Refused, as `path` and `name` are, also by `put-resource` |

Converting roles to lower case was rejected: it would grant `admin` for `Admin`, and break a policy that names `SCADA`.
Refusing every capital was rejected for the second reason, so the import reads the policy in force for its spellings.
Skipping a footer was rejected too, since a wrong guess would drop a resource in silence. The footer rule is a heuristic:
a footer such as `page/1` still passes, and the proposal's diff is where a reviewer sees it.
