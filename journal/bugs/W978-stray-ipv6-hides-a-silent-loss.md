# W978: a few unrouted IPv6 packets hid a silent loss

**Found by** a model testing the fix of W750, which caused it.

**How it showed.** A spine silently lost half of a pair's packets, while a host sent 2 IPv6 packets a second that never had a route. The answer was an incomplete `unknown` about the 0.4% of IPv6, and `losses` missed the window's last second of silent loss.

**Cause.** Since W750 a family in use is a fault as old as the records. `Losses` let such a fault yield to counted loss only if that was over, so it hid one that went on. An old deny did the same.
`Losses` also left out the last counts beside any open fault, on the ground that they could not change the answer.

**Fix.** Such a fault yields to any counted loss, and is listed in `context.earlier`. One rule, `outranksCounts`, says what is beside a fault and how far the counts are read.

**Tests.** `HarmlessLossTest.whatNeverWorkedHidesNoSilentLossThatGoesOn` and `silentLossBesideWhatNeverWorkedIsCountedToTheEndOfTheWindow`.

**Cost.** A `never_worked` answer about a whole pair needs the counts to the window's end, as `no_fault` does. A small silent loss comes before a larger loss that never worked.

**Wrong guess.** That it lay in `UnroutedFamily` or `Choice`. Setting a little-used family aside again would need a threshold, and would bring W750 back.

**Left.** By reading, `losses` still leaves out the last second of silent loss beside an open fault that once worked.
