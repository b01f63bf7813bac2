"""What is known of each connected device: who it is, its leases, its pace and its health."""
