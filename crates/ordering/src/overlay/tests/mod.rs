mod deferred;
mod guards;
mod liveness;
mod network;
mod rejoin;
mod safety;
mod tally;
mod timeouts;
