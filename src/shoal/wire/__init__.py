"""The messages and links between devices, and between the processes of a cluster."""
