# An attribute value in another case escaped a `forbid`

**Found by** a model that tested the commands.

**Symptom.** A `forbid` tested `resource.tags.contains("hospital")`, and a row had `Hospital`. Every check passed, and the request was approved.

**Cause.** The check against the registry compared the types of values, and the spelling only of names.

**Fix.** It also reports a string, or an item of a list, that differs only in case from one with which a restriction compares that attribute, unless a policy names that spelling too. No decision changes.

**Limits.** It does not cover `like`, or the fields of a record.

**Test.** `TestAttributeValueInAnotherCaseBlocksAChange`.
