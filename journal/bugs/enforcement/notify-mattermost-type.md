# Mattermost refused every message of `notify`

**Found by** a model that tested the commands.

**Symptom.** It answered 500, since it takes `type` for the type of its post.

**Cause.** Standard Webhooks and Mattermost use that key differently.

**Fix.** Each message has one attachment, with which Mattermost ignores `type`. Renaming the key would have broken every other receiver. It was tested
against a mock, and no real server.

**Test.** `TestFormatsMatchFixtures`.
