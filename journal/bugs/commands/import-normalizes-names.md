# An import changed the bytes of a resource's name

**Found by** a model that tested the decisions.

**Symptom.** A decomposed name was registered in composed form, so a request with the inventory's bytes found no attributes.

**Cause.** The whole file was converted to NFC, although names compare byte for byte.

**Fix.** A resource or a list that is not in NFC is refused, since either form may be meant. Descriptive text is still converted, so that it equals a
clean file's.

**Test.** `TestRowIsNeverDroppedOrRenamed`.
