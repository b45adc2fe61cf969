//! Sample programs, good and bad.

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Program {
    Arithmetic,
    /// Reads and writes all over 64 MiB
    Memory,
    /// Calls a host function whose gas is far below its cost
    Underpriced,
    /// Does arithmetic, and then loops for ever
    Endless,
    /// Does arithmetic, and then traps
    Trap,
}

const PAGE_BYTES: usize = 1 << 16;
const MIX: &str = "
    (local.set $x (i64.xor (local.get $x) (i64.shr_u (local.get $x) (i64.const 29))))
    (local.set $x (i64.mul (local.get $x) (i64.const 6364136223846793005)))
    (local.set $x (i64.add (local.get $x) (local.get $left)))";
const VISIT: &str = "
    (local.set $at (i32.wrap_i64 (i64.shr_u (local.get $x) (i64.const 20))))
    (local.set $at (i32.and (local.get $at) (i32.const 0x3fffff8)))
    (local.set $x (i64.add (local.get $x) (i64.load (local.get $at))))
    (i64.store (local.get $at) (local.get $x))";
const HASH: &str = "(local.set $x (call $hash (local.get $x)))";

impl Program {
    /// It loops `steps` times, and at least once. Another `nonce` gives another module and result.
    pub fn module(self, steps: u32, nonce: u64) -> Vec<u8> {
        self.module_with_data(steps, nonce, 0)
    }

    /// The data stands in for transactions. Its last byte goes into the result.
    pub fn module_with_data(self, steps: u32, nonce: u64, bytes: usize) -> Vec<u8> {
        let (pages, more, ending) = match self {
            Self::Arithmetic => (0, "", ""),
            Self::Memory => (1024, VISIT, ""),
            Self::Underpriced => (0, HASH, ""),
            Self::Endless => (0, "", "(loop $again (br $again))"),
            Self::Trap => (0, "", "(unreachable)"),
        };
        let pages = bytes.div_ceil(PAGE_BYTES).max(pages);
        let (data, last_byte) = bytes.checked_sub(1).map_or_else(Default::default, |last| {
            let letters = String::from_iter(('a'..='z').cycle().take(bytes));
            (
                format!(r#"(data (i32.const 0) "{letters}")"#),
                format!("(i64.add (i64.load8_u (i32.const {last})))"),
            )
        });
        let text = format!(
            r#"(module
                (import "env" "hash" (func $hash (param i64) (result i64)))
                (memory {pages}) {data}
                (func (export "main") (result i64) (local $x i64) (local $left i64) (local $at i32)
                    (local.set $x (i64.const {nonce}))
                    (local.set $left (i64.const {steps}))
                    (loop $step {MIX} {more}
                        (local.set $left (i64.sub (local.get $left) (i64.const 1)))
                        (br_if $step (i64.gt_s (local.get $left) (i64.const 0))))
                    {ending}
                    (local.get $x) {last_byte}))"#
        );
        wat::parse_str(text).expect("the samples are well formed")
    }
}
