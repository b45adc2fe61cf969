mod guards;
mod network;
mod safety;
mod tally;
mod timeouts;
