//! Altered and forged verdicts, given to the commands that check them.
