"""What the writers will send, made ahead, and what is therefore true when."""
