//! Why messages could not be written.

use std::{io, path::PathBuf};

use tallyrun_protocol::{AccountId, Height};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Export(#[from] tallyrun_export::Error),
    #[error("cannot read what the export lacks; see `tallyrun status`")]
    Network(#[from] tallyrun_client::ReadError),
    #[error("cannot read what the export lacks; see `tallyrun status`")]
    Agreement(#[from] tallyrun_client::AgreementError),
    #[error("cannot use the folder {}: {}", .0.display(), .1)]
    Folder(PathBuf, io::Error),
    #[error(
        "the export is at height {export}, and this folder has been told of height {told}; let the export catch up"
    )]
    Behind { export: Height, told: Height },
    #[error(
        "the export begins at a snapshot of height {opening}, so it cannot tell {}. Export from the genesis \
         or from an earlier snapshot. To go on without that, and count each trade from what remained of it \
         then, give `--from-opening {opening}` once",
        .lacks.join(", nor ")
    )]
    BeginsLate { opening: Height, lacks: Vec<String> },
    #[error("{0}")]
    Period(String),
    #[error(
        "{0} has the code and the decimals of a currency, but may be a security, which a complete statement \
         must have. Give --names a table with the row `currency,{0},{0}` or `security,{0},{0}`"
    )]
    MayBeCash(String),
    #[error("account {0} is not one of the member's")]
    Account(AccountId),
}
