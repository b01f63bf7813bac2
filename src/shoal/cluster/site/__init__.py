"""The operator's folder of settings, secrets and certificates."""
