"""Delivery over one hop: the queue, acknowledgements and link estimates."""
