# T05: `impact` was incomplete for good just after a failure

**Found by** a run of CI, and traced by a model.

**How it showed.** `LossListsTest` failed on seeds 24 and 41000038. The lists were `in_flight` although every record had arrived, and the second lacked two pairs.

**Cause.** Just after a failure, `Incidents` checks the causes against those of a later moment, in case a replay took lasting loss for a transient. In both seeds a newer
fault came in between, after which undoing one of two joint causes no longer sufficed. The two answers differed for a good reason, and that was taken for doubt.

**Fix.** The first causes stand if they are joint, the later ones are among them, and no replay leaned on a transient.

**Test.** `LossListsTest`, unchanged.

**Cost.** None.

Stopping the later look at the next change on the path would not have done: in seed 24 the newer fault is on no recorded path.
