# L7601: `node remove` could stop and revoke a member that was not drained

**Found by** a model reading every operator's command for the mistake of [L6407](L6407-backup-lacks-counts.md), and shown by a test.

**How it showed.** A node has missed a `node add`, and is the one that answers. Its map lacks the new member, so the command took the removal for done but for its last steps. It stopped the process and revoked its certificate. `credential revoke` likewise did not ask for `--force`.

**Fix.** `node remove` always asks the keepers' leader to remove the name, which changes nothing if it is no member. `credential revoke` believes the newer of the folder's map and the node's.

**Test.** `LocalNodesTest.aNodeThatIsBehindDoesNotDecideWhoIsAMember`.

**Cost.** Repeating a finished `node remove` needs a leader.

## The other commands

| Command | Whose word it takes |
|---|---|
| `node add`, `node drain` | The leader's. The wait for a drain takes no map older than the leader's reply |
| `node restart` | The node's own, after its neighbours have granted the stop |
| `export` | One replica's, and it says so unless that one has checked with a peer |
| `device retire` | One node's: [L7602](L7602-retire-takes-one-nodes-status.md) |
| `credential revoke`, `rotate` and `list` | A quorum's for what is revoked. What was issued is known only to the authority's folder, so a second copy of that folder does not know what the first has issued since |
| `cluster found` | The folder's: [L23](L23-emptied-founders.md) |
