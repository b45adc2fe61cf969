fn main() -> std::process::ExitCode {
    lattice::main_with_trusted(|| lattice_execution::Workload)
}
