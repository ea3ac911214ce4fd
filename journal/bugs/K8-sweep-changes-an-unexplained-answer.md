# K8: a sweep takes `began` from a complete `unexplained` answer, which stays complete

Found by a model comparing swept and unswept histories, in 9 of 60. `Why` asks whether a sweep since the window's end took the time before the loss by the causes' times, and there were none.

**Fix.** With no cause it goes by the proof's records, and says `expired`.
