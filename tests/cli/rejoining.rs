//! Nodes that come back with an old, copied or missing signing record.
