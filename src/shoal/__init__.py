"""Shoal runs a mixture-of-experts model, exactly, on devices lent by strangers."""
