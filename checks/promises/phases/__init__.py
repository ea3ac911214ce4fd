"""What is done to a cluster. Each phase has a record of its own."""
