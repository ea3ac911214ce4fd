# C1105: `why` times out on routers that were recorded before they were configured

**Found by** a model moving the tests on real routers off FPM.

**How it shows.** The routers send their kernels' routes for some seconds before FRR first gets its files. A question that takes that time in has no answer within a minute.

**Cause.** One thread dump showed the recorder in `Trials.scrutinise`, looking for the causes of the start-up's loss. The rest is a guess: a link whose subnet is in neither table yet is inferred to have failed,
so its coming up counts as a repair, and the loss has a great many joint causes.

Such a `link_up` was also once named as the trigger of case 08's loss, which began 25 s later. That answer was complete, and lacked the removed `weight`.

**Not fixed.** A link that was never seen up need not have failed, but one that failed before the adapter started looks the same by its subnet.

**Test.** `C1105-why-about-a-fabrics-first-start-times-out.sh`.
