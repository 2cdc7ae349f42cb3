"""Runs real nodes under load and faults, and records what their clients see. It judges nothing."""
