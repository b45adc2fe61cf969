//! A verdict's bytes on disk. Reports are nine tenths of an archive, so their numbers are stored by
//! column, each in as few bits as its range in that dispute needs. Signatures cannot be packed.

use bitstream_io::{BigEndian, BitRead, BitReader, BitWrite, BitWriter};
use lattice_protocol::{Evidence, HexBytes, Reading, Verdict};
use postcard::Error;
use std::io;

/// A zero in two bytes, with which postcard begins nothing.
const PACKED: [u8; 2] = [0x80, 0];
const COLUMNS: usize = 7;
const SIGNATURE_BYTES: usize = 64;

type Numbers = [u64; COLUMNS];

/// A column's least value, and the bits in which each report adds to that.
type Column = (u64, u32);

fn numbers(report: &Evidence) -> Numbers {
    let Evidence { validator, role, finding, estimate_us, time_us, ratio_ppm, probe_ns, .. } =
        *report;
    // The estimate follows from the reading, so this is zero and takes no bits.
    let surprise = estimate_us ^ report.reading().estimate_us();
    [
        validator.into(),
        role as u64,
        finding as u64,
        time_us,
        ratio_ppm.into(),
        probe_ns.into(),
        surprise,
    ]
}

fn report(numbers: Numbers, signature: [u8; SIGNATURE_BYTES]) -> postcard::Result<Evidence> {
    let [validator, role, finding, time_us, ratio_ppm, probe_ns, surprise] = numbers;
    let (role, finding) = postcard::from_bytes(&[role as u8, finding as u8])?;
    let (validator, ratio_ppm, probe_ns) = (validator as u16, ratio_ppm as u32, probe_ns as u32);
    let estimate_us = surprise ^ Reading { finding, time_us, ratio_ppm, probe_ns }.estimate_us();
    let signature = HexBytes(signature);
    Ok(Evidence { validator, role, finding, estimate_us, time_us, ratio_ppm, probe_ns, signature })
}

/// As releases 0.1.0 and 0.2.0 stored every verdict.
pub fn plain(verdict: &Verdict) -> Vec<u8> {
    postcard::to_stdvec(verdict).expect("a verdict always encodes")
}

pub fn pack(verdict: &Verdict) -> Vec<u8> {
    if verdict.reports.is_empty() {
        return plain(verdict);
    }
    let rows: Vec<_> = verdict.reports.iter().map(numbers).collect();
    let columns: [Column; COLUMNS] = std::array::from_fn(|column| {
        let values = || rows.iter().map(|row| row[column]);
        let (least, most) = (values().min().unwrap_or(0), values().max().unwrap_or(0));
        (least, u64::BITS - (most - least).leading_zeros())
    });
    let head = (Verdict { reports: Vec::new(), ..verdict.clone() }, rows.len() as u32, columns);
    let mut bytes = postcard::to_extend(&head, PACKED.to_vec()).expect("a verdict always encodes");
    verdict.reports.iter().for_each(|report| bytes.extend(report.signature.0));
    let mut bits = BitWriter::endian(bytes, BigEndian);
    let mut values = rows.iter().flat_map(|row| row.iter().zip(columns));
    let written =
        values.try_for_each(|(value, (least, width))| bits.write_var(width, value - least));
    written.and_then(|()| bits.byte_align()).expect("each value fits its column");
    bits.into_writer()
}

/// The verdict that `bytes` begin with, in either form, and the bytes after it.
pub fn unpack(bytes: &[u8]) -> postcard::Result<(Verdict, &[u8])> {
    let Some(bytes) = bytes.strip_prefix(&PACKED) else { return postcard::take_from_bytes(bytes) };
    let ((mut verdict, count, columns), rest) =
        postcard::take_from_bytes::<(Verdict, u32, [Column; COLUMNS])>(bytes)?;
    let signatures = rest.split_at_checked(count as usize * SIGNATURE_BYTES);
    let (signatures, rest) = signatures.ok_or(Error::DeserializeUnexpectedEnd)?;
    let mut bits = BitReader::endian(rest, BigEndian);
    verdict.reports.reserve_exact(count as usize);
    for &signature in signatures.as_chunks().0 {
        let mut numbers = Numbers::default();
        for (number, (least, width)) in numbers.iter_mut().zip(columns) {
            *number =
                least.wrapping_add(bits.read_var(width).map_err(|error| match error.kind() {
                    io::ErrorKind::UnexpectedEof => Error::DeserializeUnexpectedEnd,
                    _ => Error::DeserializeBadEncoding,
                })?);
        }
        verdict.reports.push(report(numbers, signature)?);
    }
    Ok((verdict, bits.into_reader()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use lattice_protocol::{Finding, Role};
    use rand::{RngExt, SeedableRng, seq::IndexedRandom};
    use rand_chacha::ChaCha8Rng;

    fn dispute(rng: &mut ChaCha8Rng) -> Verdict {
        let shift = rng.random_range(0..64);
        let report = |_| Evidence {
            validator: rng.random(),
            role: *[Role::Backer, Role::Checker, Role::Escalation].choose(rng).unwrap(),
            finding: *[Finding::Valid, Finding::Unfinished, Finding::Timeout, Finding::Invalid]
                .choose(rng)
                .unwrap(),
            estimate_us: rng.random::<u64>() >> shift,
            time_us: rng.random::<u64>() >> shift,
            ratio_ppm: rng.random::<u32>() >> (shift / 2),
            probe_ns: 7,
            signature: HexBytes(rng.random()),
        };
        let (bare, _) =
            postcard::take_from_bytes(&[&[0, 0, 0, 32][..], &[0; 60]].concat()).unwrap();
        Verdict { reports: (0..shift % 9).map(report).collect(), ..bare }
    }

    #[test]
    fn any_reports_come_back_from_both_forms_and_no_damage_panics() {
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        for _ in 0..300 {
            let verdict = dispute(&mut rng);
            for mut bytes in [pack(&verdict), plain(&verdict)] {
                let followed = [&bytes[..], b"next"].concat();
                assert_eq!(unpack(&followed), Ok((verdict.clone(), &b"next"[..])));
                let cut = &bytes[..rng.random_range(0..bytes.len())];
                assert_eq!(unpack(cut), Err(Error::DeserializeUnexpectedEnd));
                for _ in 0..20 {
                    let at = rng.random_range(0..bytes.len().min(100));
                    bytes[at] = rng.random();
                    _ = unpack(&bytes);
                }
            }
        }
    }
}
