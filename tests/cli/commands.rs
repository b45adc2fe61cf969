//! What the commands report when nodes restart, lag or refuse.
