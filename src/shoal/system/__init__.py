"""What the operating system offers: limits, files, addresses and the terminal."""
