mod deferred;
mod guards;
mod liveness;
mod network;
mod safety;
mod tally;
mod timeouts;
