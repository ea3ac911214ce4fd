# S1533: a file manager's copy of a file of secrets was stored

**Found by** a model testing the operator's tools.

**How it showed.** With `--no-secrets-in '*.yml'`, `secrets.yml` was masked, and `secrets - Copy.yml`, `secrets (1).yml` and `secrets2.yml` were not.

**Cause.** A word of a file's name ended only at `-`, `_`, `.` or `/`, and a singular such as `secret` took one extension.

**Fix.** The name is also judged by its words alone. They end at any other sign, digit or capital, and `copy` is left out. Any number of extensions may follow.

**Test.** Ten more names in `SecretsTest.masksAllOfAFileThatIsNamedForSecrets`, and `leavesOtherFilesAlone`.

**Cost.** Files such as `pw1.conf` or `key.example.com.conf` are now masked whole, but for commands that an adapter understands. Their lines show once as changes.
