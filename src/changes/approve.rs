use super::{
    motion_file,
    network::{Access, Operator},
    past,
    shown::Shown,
};
use crate::{files, keyring::KeyFiles, output::Output};
use anyhow::{anyhow, ensure};
use lattice_protocol::{Approval, Change, Digest, Motion, Signed, Succession};
use lattice_wording::{check_rules, tell};
use std::{
    path::{Path, PathBuf},
    process::ExitCode,
};

#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  lattice approve ID --key bob.key                                 Sign and send
  lattice approve ID ID ID --key bob.key                           The same for several at once
  lattice approve motion.json                                      Only read it, offline
  lattice approve motion.json --key bob.key --out approval.json    Sign offline, for `lattice send`

An approval cannot be taken back. It lapses if its validator's keys change before the motion has
its quorum.")]
pub struct Args {
    /// The motion's whole id, or a file from `lattice pending --out`
    #[arg(value_name = "ID|FILE")]
    motion: String,
    /// The ids of further motions
    #[arg(value_name = "ID", conflicts_with = "out")]
    further: Vec<Digest>,
    /// The approving validator's secret key file; without it, the motion is only shown
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// Write the approval to this new file, and do not send it
    #[arg(long, value_name = "FILE", requires = "key")]
    out: Option<PathBuf>,
    #[command(flatten)]
    access: Access,
    #[command(flatten)]
    output: Output,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.key.iter().try_for_each(|key| KeyFiles::beside(key).secrets().map(drop))?;
    let (shown, dropped) = match args.motion.parse() {
        Ok(id) => args.online(id)?,
        Err(_) => args.by_file(args.motion.as_ref())?,
    };
    shown.iter().try_for_each(|motion| args.output.print(motion))?;
    past::ensure_none(&dropped)?;
    match (&args.key, &args.out) {
        (None, _) => tell!("Nothing is signed: give --key to approve it."),
        (_, Some(out)) if shown.iter().all(|it| !it.is_in_force()) => {
            tell!("Wrote {}: anyone can send it with `lattice send`.", out.display())
        }
        _ => {}
    }
    Ok(Shown::exit_code(&shown))
}

/// The motions that are pending or in force, and the ids of the rest.
type Fates = (Vec<Shown>, Vec<Digest>);

impl Args {
    fn by_file(&self, path: &Path) -> anyhow::Result<Fates> {
        let exists = path == files::STANDARD_INPUT || path.exists();
        ensure!(
            exists,
            "{} is neither a file nor a motion's id of 64 hexadecimal digits",
            self.motion
        );
        let mut succession = self.access.genesis()?;
        let (motion, rules) = motion_file::read(path, &mut succession)?;
        if self.key.is_some() && self.out.is_none() {
            return self.online(motion.id());
        }
        self.sign(&motion, &succession)?;
        Ok((vec![Shown::new(&motion, &rules)], Vec::new()))
    }

    /// It sends none until it has signed all.
    fn online(&self, first: Digest) -> anyhow::Result<Fates> {
        self.access.run(async |network| {
            let (mut motions, mut unsent) = (Vec::new(), Vec::new());
            let ids = [first].into_iter().chain(self.further.iter().copied());
            let (pending, gone): (Vec<_>, Vec<_>) = ids.partition(|id| network.motion(id).is_ok());
            for id in &pending {
                let motion = network.motion(id)?.motion.clone();
                unsent.extend(self.sign(&motion, &network.succession)?);
                motions.push(motion);
            }
            network.approve_all(&unsent).await?.into_iter().flatten().next().map_or(Ok(()), Err)?;
            let (mut shown, dropped) = network.sort_out(gone).await?;
            shown.extend(motions.iter().map(|motion| network.show(motion)));
            Ok((shown, dropped))
        })
    }

    /// `None` if there is no key, or the approval has gone to a file.
    fn sign(
        &self,
        motion: &Motion,
        succession: &Succession,
    ) -> anyhow::Result<Option<Signed<Approval>>> {
        let Some(key) = &self.key else { return Ok(None) };
        // The log takes what an earlier release could propose.
        for change in &motion.changes {
            if let Change::Rules(rules) = change {
                check_rules(rules).map_err(|cause| anyhow!("its rules are refused: {cause}"))?;
            }
        }
        let Operator { validator, secret } = Operator::find(key, succession)?;
        let signed =
            secret.sign(succession.first().id(), Approval { validator, motion: motion.id() });
        match &self.out {
            Some(out) => files::create_json(out, 0o644, &signed).map(|()| None),
            None => Ok(Some(signed)),
        }
    }
}
