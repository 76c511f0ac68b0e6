"""What gateways exchange: whitelist replicas, attachments and handed-over packets."""
