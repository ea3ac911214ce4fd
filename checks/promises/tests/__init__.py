"""Each checker passes an honest record, and catches a doctored one."""
