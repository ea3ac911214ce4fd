"""Installs the archive as a user would, and runs what the docs show."""
