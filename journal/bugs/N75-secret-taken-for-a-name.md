# N75: a secret was taken for the name of a switch or a device

**Found by** a model reading the masking as a critic.

**How it showed.** `switch: X` under `logins:`, `switch = X` under `[passwords]`, and `dev: X` in `secrets.yml.j2` kept X.

**Cause.** The word after `switch`, `dev` and the like counted as a name wherever it stood. Sections of INI files were not known, and a file of secrets only by the end of its name.

**Fix.** Under a masked heading, an assigned value is no name. A section whose name ends in a word for a secret is masked up to the next. So is a file or folder whose name begins with `secrets`, `password`, `passwd` or `credentials`. `key` and `secret` do not count there, since a router such as `key-west` would lose its whole file.

**Tests.** Three rows of `MaskingTest.anArgumentOfAnyShapeIsMasked`, and three of `SecretsTest.masksAllOfAFileThatIsNamedForSecrets`.

**Cost.** `interface: eth0` under an unknown heading no longer shows its value. Such a line had a fingerprint already, so nothing could cite it, and its edits still show.
