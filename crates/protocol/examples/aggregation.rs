//! Alike reports under one BLS aggregate, against a signature each, on the disputes of a run.
//!
//!     cargo run --release -p lattice-protocol --example aggregation -- RUN/verdicts.jsonl
//!
//! Each dispute is signed, packed and checked again height by height, in both ways.

use blst::{
    BLST_ERROR::BLST_SUCCESS,
    MultiPoint, Pairing, blst_p1_affine, blst_p2_affine,
    min_sig::{AggregatePublicKey, AggregateSignature, PublicKey, SecretKey, Signature},
};
use commonware_codec::DecodeExt;
use commonware_cryptography::{BatchEntry, BatchVerifier, ed25519};
use lattice_protocol::*;
use lattice_rules::{Claim, judge};
use std::{collections::BTreeMap, hint::black_box, time::Instant};

const DOMAIN: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
/// Steps of the grid of `valid` estimates in each doubling.
const STEPS: f64 = 4.0;
/// A routine height's entries, which share their batch check with a dispute's reports.
const ROUTINE: usize = 130;
const DISPUTES_TIMED: usize = 40;

/// What alike reports have in common. All `unfinished` ones are alike, which flatters aggregation.
type Likeness = (u8, u64);

fn rounded(estimate_us: u64, steps: f64) -> u64 {
    (((estimate_us.max(1) as f64).log2() * steps).round() / steps).exp2() as u64
}

fn likeness(report: &Evidence) -> Likeness {
    let is_timed = report.finding == Finding::Valid;
    (report.finding as u8, if is_timed { rounded(report.estimate_us, STEPS) } else { 0 })
}

fn statement(block: &BlockRef, (finding, estimate_us): Likeness) -> Vec<u8> {
    [&b"lattice-alike"[..], &block.digest.0, &[finding], &estimate_us.to_be_bytes()].concat()
}

/// One block's aggregated reports in one height. A verdict would keep it as their evidence.
#[derive(serde::Serialize)]
struct Bundle {
    groups: Vec<(Likeness, Signers)>,
    signature: BlsSignature,
}

struct Share {
    validator: ValidatorId,
    likeness: Likeness,
    signature: VoteSignature,
}

struct Network {
    committee: Committee,
    secrets: Vec<Secret>,
    voting_keys: Vec<blst_p2_affine>,
    dalek_keys: Vec<ed25519::PublicKey>,
    minus_generator: blst_p2_affine,
}

impl Network {
    fn new() -> Self {
        let genesis = Genesis::for_test(1, Rules::default(), |_| String::new());
        let identities = || genesis.validators.iter().map(|member| &member.identity);
        let voting = |it: &Identity| PublicKey::uncompress(&it.voting_key.0).unwrap().into();
        let dalek = |it: &Identity| ed25519::PublicKey::decode(it.signing_key.0.to_vec()).unwrap();
        let minus_one = "73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000000";
        let minus_one = SecretKey::from_bytes(&hex::decode(minus_one).unwrap()).unwrap();
        Self {
            secrets: (0..900).map(|validator| Secret::test_validator(1, validator)).collect(),
            voting_keys: identities().map(voting).collect(),
            dalek_keys: identities().map(dalek).collect(),
            minus_generator: minus_one.sk_to_pk().into(),
            committee: Committee::new(genesis).unwrap(),
        }
    }

    fn sign(&self, block: BlockRef, report: &Evidence) -> Entry {
        let secret = &self.secrets[usize::from(report.validator)];
        Entry::Report(secret.sign(self.committee.id(), report.report(block).message))
    }

    fn share(&self, block: &BlockRef, report: &Evidence) -> Share {
        let (validator, likeness) = (report.validator, likeness(report));
        let signature = self.secrets[usize::from(validator)].vote(&statement(block, likeness));
        Share { validator, likeness, signature }
    }

    /// One product of pairings, with a term for each group.
    fn verify(&self, block: &BlockRef, bundle: &Bundle) -> bool {
        let Ok(signature) = Signature::sig_validate(&bundle.signature.0, true) else {
            return false;
        };
        let mut product = Pairing::new(true, DOMAIN);
        for (likeness, signers) in &bundle.groups {
            let keys: Vec<_> = signers.iter().map(|id| self.voting_keys[usize::from(id)]).collect();
            let key: blst_p2_affine = AggregatePublicKey::from(keys.add()).to_public_key().into();
            let message = statement(block, *likeness);
            assert_eq!(product.aggregate(&key, false, &(), false, &message, &[]), BLST_SUCCESS);
        }
        product.raw_aggregate(&self.minus_generator, &blst_p1_affine::from(signature));
        product.commit();
        product.finalverify(None)
    }

    /// The leader's work: it adds the shares and checks the sum, and halves them while that fails.
    fn sound<'a>(&self, block: &BlockRef, shares: &[&'a Share]) -> Vec<&'a Share> {
        match shares.len() {
            0 => Vec::new(),
            _ if self.verify(block, &bundle(shares)) => shares.to_vec(),
            1 => Vec::new(),
            all => {
                shares.chunks(all.div_ceil(2)).flat_map(|half| self.sound(block, half)).collect()
            }
        }
    }

    /// As `Committee::verify_entries` does on a processor without AVX-512 IFMA.
    fn verify_with_dalek(&self, entries: &[Entry]) -> bool {
        let claim = |entry: &Entry| {
            let Entry::Report(Signed { message, signature }) = entry else { unreachable!() };
            let bytes = [&self.committee.id().0[..], &message.to_bytes()].concat();
            let signature = ed25519::Signature::decode(signature.0.to_vec()).unwrap();
            (bytes, &self.dalek_keys[usize::from(message.validator)], signature)
        };
        ed25519::PublicKey::verify_batch(
            &mut rand::rng(),
            &entries.iter().map(claim).collect::<Vec<_>>(),
            |_, (message, public_key, signature)| BatchEntry {
                namespace: Report::NAMESPACE,
                message,
                public_key: *public_key,
                signature,
            },
            &commonware_parallel::Sequential,
        )
    }
}

fn bundle(shares: &[&Share]) -> Bundle {
    let mut groups = BTreeMap::<_, Signers>::new();
    shares.iter().for_each(|it| _ = groups.entry(it.likeness).or_default().insert(it.validator));
    let points: Vec<&[u8]> = shares.iter().map(|share| &share.signature.0[..]).collect();
    let sum = AggregateSignature::aggregate_serialized(&points, false).unwrap();
    Bundle {
        groups: groups.into_iter().collect(),
        signature: HexBytes(sum.to_signature().compress()),
    }
}

/// The least of five, which a busy host disturbs least.
fn ms<T>(work: impl Fn() -> T) -> f64 {
    let once = |_| {
        let started = Instant::now();
        black_box(work());
        started.elapsed().as_secs_f64() * 1e3
    };
    (0..5).map(once).fold(f64::MAX, f64::min)
}

#[derive(Default)]
struct Costs {
    check_ms: f64,
    dalek_check_ms: f64,
    leader_ms: f64,
    bytes: f64,
}

/// Groups of at least `least` are aggregated, and the other reports keep their own signatures.
fn costs(network: &Network, verdicts: &[&Verdict], least: usize) -> Costs {
    let (first, mut costs) = (verdicts[0], Costs::default());
    let routine = first.reports[..ROUTINE].iter().map(|report| network.sign(first.block(), report));
    let routine: Vec<_> = routine.collect();
    let marginal_ms = |entries: &[Entry], check: &dyn Fn(&[Entry]) -> bool| match entries {
        [] => 0.0,
        _ => ms(|| assert!(check(&[&routine[..], entries].concat()))) - ms(|| check(&routine)),
    };
    for verdict in verdicts {
        let block = verdict.block();
        // A height lists its reports by validator.
        for height in verdict.reports.chunk_by(|a, b| a.validator < b.validator) {
            let alike =
                |it: &Evidence| height.iter().filter(|to| likeness(to) == likeness(it)).count();
            let (many, few): (Vec<_>, Vec<_>) =
                height.iter().partition(|it| it.role == Role::Escalation && alike(it) >= least);
            let entries: Vec<_> = few.iter().map(|report| network.sign(block, report)).collect();
            let each_ms = marginal_ms(&entries, &|all| network.committee.verify_entries(all));
            costs.check_ms += each_ms;
            costs.leader_ms += each_ms;
            costs.dalek_check_ms += marginal_ms(&entries, &|all| network.verify_with_dalek(all));
            costs.bytes += postcard::to_stdvec(&few).unwrap().len() as f64;
            if !many.is_empty() {
                let shares: Vec<_> = many.iter().map(|it| network.share(&block, it)).collect();
                let shares: Vec<_> = shares.iter().collect();
                let bundle = bundle(&shares);
                let together_ms = ms(|| assert!(network.verify(&block, &bundle)));
                costs.check_ms += together_ms;
                costs.dalek_check_ms += together_ms;
                costs.leader_ms += ms(|| network.sound(&block, &shares));
                costs.bytes += postcard::to_stdvec(&bundle).unwrap().len() as f64;
            }
        }
    }
    costs
}

fn print_forgeries(network: &Network, verdict: &Verdict) {
    let (block, reports) = (verdict.block(), &verdict.reports[..600]);
    println!("a signer: {:.3} ms for Ed25519", ms(|| network.sign(block, &reports[0])));
    println!("a signer: {:.3} ms for BLS", ms(|| network.share(&block, &reports[0])));
    for forged in [1, 10, 200] {
        let mut shares: Vec<_> = reports.iter().map(|it| network.share(&block, it)).collect();
        let mut entries: Vec<_> = reports.iter().map(|it| network.sign(block, it)).collect();
        for index in (0..600).step_by(600 / forged) {
            shares[index].signature = network.secrets[index].vote(b"something else");
            let Entry::Report(report) = &mut entries[index] else { unreachable!() };
            report.signature.0[40] ^= 1;
        }
        let (shares, check) =
            (Vec::from_iter(&shares), |all: &[Entry]| network.committee.verify_entries(all));
        let bls_ms = ms(|| assert_eq!(network.sound(&block, &shares).len(), 600 - forged));
        let each_ms = ms(|| (check(&entries), entries.chunks(1).filter(|one| check(one)).count()));
        println!(
            "a leader, {forged} of 600 forged: {each_ms:.0} ms for Ed25519, {bls_ms:.0} for BLS"
        );
    }
}

fn print_rounding(verdicts: &[&Verdict]) {
    let rules = Rules::default();
    for steps in [None, Some(8.0), Some(4.0), Some(2.0)] {
        let (mut changed, mut closest) = (0, f64::MAX);
        for verdict in verdicts {
            let claim = |report: &Evidence| match steps {
                Some(steps)
                    if report.finding == Finding::Valid && report.role == Role::Escalation =>
                {
                    Claim { estimate_us: rounded(report.estimate_us, steps), ..report.into() }
                }
                _ => report.into(),
            };
            let judgement = judge(&rules, verdict.reports.iter().map(claim));
            changed += usize::from(
                (judgement.decision, &judgement.slashed) != (verdict.decision, &verdict.slashed),
            );
            let spared =
                verdict.reports.iter().filter(|it| !verdict.slashed.contains(&it.validator));
            let headrooms =
                spared.filter_map(|it| judgement.bounds?.headroom(claim(it).span(&rules)));
            closest = headrooms.map(|(_, factor)| factor).fold(closest, f64::min);
        }
        println!(
            "steps in a doubling {steps:?}: {changed} verdicts differ, the closest spared is {closest:.2}x from a bound"
        );
    }
}

fn main() {
    let path = std::env::args().nth(1).expect("a run's verdicts.jsonl");
    let text = std::fs::read_to_string(path).unwrap();
    let all: Vec<Verdict> = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let disputes: Vec<_> = all.iter().filter(|verdict| verdict.reports.len() >= 600).collect();
    let timed: Vec<_> =
        disputes.iter().copied().step_by(disputes.len().div_ceil(DISPUTES_TIMED)).collect();
    let (network, count) = (Network::new(), timed.len() as f64);
    let heights = |it: &&Verdict| it.reports.chunk_by(|a, b| a.validator < b.validator).count();
    let (heights, reports): (usize, usize) =
        (timed.iter().map(heights).sum(), timed.iter().map(|it| it.reports.len()).sum());
    println!(
        "a dispute has {:.0} reports in {:.1} heights",
        reports as f64 / count,
        heights as f64 / count
    );
    println!("aggregated  check, ms  with dalek, ms  leader, ms  bytes");
    for (name, least) in
        [("none", usize::MAX), ("all", 1), ("60 or more", 60), ("150 or more", 150)]
    {
        let Costs { check_ms, dalek_check_ms, leader_ms, bytes } = costs(&network, &timed, least);
        let [check, dalek, leader, bytes] =
            [check_ms, dalek_check_ms, leader_ms, bytes].map(|sum| sum / count);
        println!("{name:11} {check:9.1} {dalek:15.1} {leader:11.1} {bytes:6.0}");
    }
    print_forgeries(&network, timed[0]);
    print_rounding(&disputes);
}
