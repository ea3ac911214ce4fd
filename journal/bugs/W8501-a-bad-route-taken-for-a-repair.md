# W8501: a main route that loops behind a wide drop is counted for too few pairs

**Found by** a model comparing `incidents` with `why` on random faults. One line took the spines' ports to 16 racks down, and a later one pointed their route for one rack into a loop. `why` names both for 30 pairs, and the complete list for 15. Before [classes](../decisions/lists-by-classes.md) the rows were the same, and the list was incomplete.

**Cause,** by reading. Where a switch sent packets nowhere, `Hazards.isWorse` takes a new main route for a repair, wherever it leads.

**Fix.** None yet. It should be a hazard if the way from there comes to a kind of drop that the switch did not have.

**Test.** Its script in checks/known-bugs, which is expected to fail.
