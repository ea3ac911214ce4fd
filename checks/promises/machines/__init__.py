"""The nodes, and the cables, clocks and disks that they see."""
