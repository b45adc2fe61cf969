"""The Python audit through followers, while they and their upstreams fail and lie."""
