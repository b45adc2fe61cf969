//! The whole `lattice` command for this chain.

fn main() -> std::process::ExitCode {
    lattice::main_with(wasm_chain::Vm::default)
}
