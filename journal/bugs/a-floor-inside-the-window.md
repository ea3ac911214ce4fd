# A floor inside the window (W340)

A check of the promises repeated a complete `why` after a sweep, and it had lost its `began` and its earlier working flow.

A key that never changed is known below its device's retention floor. The timeline used that only for the time before the window. Once the floor passed the window's start, the stretch between them was unknown,
and so broke the outage in two.

The rule is now that a floor hides no more of a loss's beginning inside the window than before it. An outage that ended below the floor is still not shown, and the answer says `expired`.
`SweepEdgeTest` has both.
