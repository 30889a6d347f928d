# A typed first column hid a CSV file's delimiter

**Found by** a model that read the import's code.

**Symptom.** The header `resource:string;critical:bool` was refused for an unknown type.

**Cause.** Split at commas, the line is one column named `resource`, which counted as a header.

**Fix.** A cell whose type contains a delimiter identifies no header.

**Test.** `TestTypedFirstColumnDoesNotHideTheDelimiter`.
