"""They hold a record to the promises, once its phase is over."""
