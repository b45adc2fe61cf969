fn main() -> std::process::ExitCode {
    lattice::main_with(|| lattice_execution::Workload)
}
