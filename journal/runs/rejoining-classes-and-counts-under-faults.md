# Rejoining, switch classes and counts as JSON, tried by a model that wrote none of them

It found [W4702](../bugs/W4702-new-incarnation-recounted-a-closed-second.md) and [C4703](../bugs/C4703-a-good-line-of-counts-was-called-bad.md).
