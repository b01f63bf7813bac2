"""What a cluster's coordinators share: its state and bans in the store, and its models on disk."""
