mod guards;
mod rejoin;
mod tally;
