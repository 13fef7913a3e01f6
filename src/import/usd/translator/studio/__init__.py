"""Running in a studio's own Python, with its USD and its plug-ins. See journal/studio-usd.md."""
