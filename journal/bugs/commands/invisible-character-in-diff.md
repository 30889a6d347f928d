# An invisible character disabled a `forbid`, and the reviewer's diff did not show it

**Found by** a model that tested the decisions.

**Symptom.** With U+FE0F after an action's name, the rule looked unchanged and never matched.

**Cause.** Escaping relied on `strconv.IsPrint`, which accepts variation selectors, fillers and blank symbols.

**Fix.** Text, JSON and imported cells use the table by which the council refuses names.

**Test.** `TestInvisibleCharactersAreShown`, and a row of `TestRowIsNeverDroppedOrRenamed`.
