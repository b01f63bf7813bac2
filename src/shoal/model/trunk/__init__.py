"""All that a coordinator computes: attention, routing and logits."""
