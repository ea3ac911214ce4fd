# N680: a description makes untouched lines read as removed

**Found by** a model testing the adapters on FRR.

**How it showed.** `description ask <auth-team@example.com>` gave a complete, confirmed answer that three other lines had been removed.

**Cause.** `<auth-team` looked like a secret's XML tag, so the lines below were masked before the FRR dialect read them. A file under `private/` lost all of its lines in the same way.

**Fix.** A dialect reads each line as masked by itself, since its commands are one line each. What it does not understand is masked as before.
And a plain line whose written text is unchanged keeps the form in which it was recorded, so masking is no change for `adapter config` either.

**Tests.** `MaskingTest.aLineThatSeemsToOpenASecretChangesNoOther` and `aRoutersCommandsCountInAFolderThatIsNamedForSecrets`.

**Cost.** A router's file is masked twice, and every plain line gets an HMAC.

**What was not taken.** The report proposed a gap. The restatement after it would have lacked the same lines, for good.
