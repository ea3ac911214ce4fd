# W1230: a window that began or ended while a rack was unlisted had no fault

**Found by** a model testing recent fixes. It is the rest of W1057.

**How it showed.** A rack was unlisted from second 10 to 30, and denied from 15 to 25. Asked by address, 12 to 45, 2 to 28 and 2 to 20 gave a complete `no_fault`.
So did 2 to 45 if the rack never came back, came back on another switch, or was detached meanwhile.

**Cause.** Unlisted time was traced only between two listings that both lay in the window. Nothing cut the window otherwise.

**Fix.** All of an address's window is traced. `UnlistedTimes` leaves an address with its last rack until another listing has it, and looks at the listings before the window too.
Time before any rack had the address is left out of the window. The counts are compared with the paths of the unlisted time as well.

**Not chosen.** To keep an address from an outer rack whenever it is still attached: a subnet that is merged into a wider listing would lose its counts for 33 days.
To stop tracing when it is detached: packets that are still sent to it are lost, and the window would be untraced again.

**Test.** `InventoryChangesTest`, from `alsoIfTheWindowBeginsOrEndsThen` on; 14 cases failed before. `alsoIfItWasTheOutsidesBefore` had this very history and expected the cut window. Its rack is now detached for a while.

**Cost.** A read of `attached` for each break of 33 days, where it was each of the window. Asked by address over its removal, a dismantled rack now has an outage, or lacks its silent switch.
A source that moved while it was unlisted was traced from its old switch, which gave wrong answers: see [W1360](W1360-where-an-unlisted-rack-is.md).
