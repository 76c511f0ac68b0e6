"""The compact radio protocol: frames, channel access, retransmission and routing."""
