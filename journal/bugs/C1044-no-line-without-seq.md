# C1044: `no ip prefix-list` without a number takes nothing back

**Found by** a model testing the adapters on real FRR routers.

**How it showed.** A later outage was incomplete, and named the deny that FRR had removed.

**Cause.** An entry was matched by its key, which is its number if the line gives one, or by the beginning of its text. The latter also let `no ... deny P` take back `deny P le 32`.

**Fix.** As FRR's `plist_remove` does: by the number if the `no` line has one, be it one that FRR chose, and else by action, prefix and lengths. Later entries are numbered from those that are left.

**Test.** `FrrDialectTest.aListsEntryIsTakenBackByItsNumberOrElseByWhatItSays`, of whose 11 cases 8 failed before.

**Cost.** None.
