//! The `cholla` command.

#[global_allocator]
static ALLOCATOR: node::reader::Allocator = node::reader::Allocator;

fn main() -> std::process::ExitCode {
    cholla::cli::main()
}
