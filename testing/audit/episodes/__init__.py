"""Faults with a course of their own. Each runs once or more in a round if its option is given, while the usual clients go on."""
