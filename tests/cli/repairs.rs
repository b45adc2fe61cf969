//! Nodes that start on damaged or unusual disks.
