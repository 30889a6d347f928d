# An import registered a wildcard literally, and lost the rows between two stray quotes

**Found by** a model that tested the commands.

**Symptom.** The rows `breaker/clinic/*,true` and `"breaker/c/1, breaker/c/2",true` each registered one resource with that name. Ditto marks turned the rows between them into an attribute. A breaker that the file marked as critical then opened without a review.
A principal's date such as `Mar-27` or `5 mars 2027` became an attribute.

**Cause.** Only the first segment of a name was examined, and only the lines above the header were searched for rows.

**Fix.** A name that is not registered may have no mark of a pattern or a list. A cell is refused if its first line completes its row, and a line looks like a row with a name in the name's column. More forms count as dates.

**Wrong guess.** The first version took any word for a name, and any bracket for a pattern. A model that tested it had a quoted address and `Valve[3]` refused. Two paths that only a space separates can be one name, and are accepted.

**Limits.** Stray quotes other than ditto marks can still hide the row of a principal or of a flat name if a space follows each comma, as in prose. A note whose later line starts like a row is refused.
No pattern knows every form of a date. A column with a type stays an attribute, except that `starts_at:int` and `expires_at:int` are refused.
A row can also be hidden if the second quote is in an earlier column than the first. `TestEveryMisreadCellIsRefused` is the expected failure.

**Tests.** `internal/provision/roster/misread_cell_test.go`.
