# Secrets stored in the clear (N96)

**How it showed.** A model that reviewed 8018822 put `switch = "Tr0ub4dor"` under `[passwords.prod]`, and found it in `export`. With `--no-secrets-in`,
so was `API_KEY_PROD=...`. The same code had been mended several times before, each time for one more form.

**The cause.** The list of harmless words was right about commands, and was applied everywhere. `switch leaf-1` names a switch. In `switch = X`, the word
is a label that someone chose, and X may be that switch's password. A special case covered this under an indented heading, but INI and TOML sections and YAML
lists have no indent. The other list, of words for secrets, looked only at the end of a name or heading.

**The rule: keep only what is known to be harmless where it stands.**

- A name or long number is kept after its word in a command, or as the value of a listed setting. `DEV=X` and `switch,X` are neither.
- It is kept only if every heading above it is known, sections and lists included. This replaces the special case.
- A keyword counts in any part of a label: a setting's name, a line's first word, or a section.

| Option | Result |
|---|---|
| Add `logins` and dotted sections to the words for secrets | Mends the two reports, and leaves `[accounts]` |
| Mask every assigned value | `mtu = 9000` and `interface: eth0` become unreadable |
| Look for keywords inside every word | Not tried on files: masking precedes parsing, so `vrf AUTH_ZONE` would hide a route from the FRR dialect |
| The rule above | 21 new test cases failed before, and pass. No line that the tests keep readable changed |

**The cost.** Under a heading with one unknown word, as in `group UPLINK {`, an AS number is now masked. Its edit still shows, by the fingerprint.
A line that is newly masked has a new key, so it is listed once as a change after the upgrade.

**What is left.** `switch<TAB>X` at the top of a file reads as a command.
