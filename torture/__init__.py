"""Fault testing of a Rowship network through its public interfaces. See docs/fault-testing.md."""
