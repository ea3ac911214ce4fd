"""Judges `check` and confirmed causes by random edits to the files of real FRR routers."""
