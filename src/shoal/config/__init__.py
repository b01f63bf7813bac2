"""What one coordinator is started with: its settings, secrets, certificates and ports."""
