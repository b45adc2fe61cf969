//! The whole `lattice` command for this chain.

fn main() -> std::process::ExitCode {
    lattice::main_with(wasmtime_chain::Vm::default)
}
