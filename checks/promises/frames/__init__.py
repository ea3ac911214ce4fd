"""What each kind of phase is made of."""
