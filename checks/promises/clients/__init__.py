"""Those who write and ask while nodes fail. They judge nothing."""
