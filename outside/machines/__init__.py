"""A run on several real machines, whose power and network somebody else cuts. They share only a kit and the time."""
