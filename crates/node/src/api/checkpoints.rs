//! The proof of a height alone. Retention keeps every checkpoint, so a saved answer can always be renewed.

use tallyrun_protocol::{Height, api::Code};

use super::{
    extract::{Caller, Path},
    history,
    reply::Reply,
};
use crate::clients::problem::{RETRY_MS, refuse, retry};

pub(crate) async fn prove(caller: Caller, Path(height): Path<Height>) -> Reply {
    if height == Height(0) {
        Err(refuse(Code::NotFound, "heights start at 1"))?;
    }
    caller.shared.answering()?;
    if height > caller.shared.certification.progress().certified {
        Err(retry(Code::Behind, format!("height {height} is not certified yet"), RETRY_MS))?;
    }
    let proof =
        history::off_thread(&caller, move |shared| history::proof_of(shared, height)).await?;
    Ok(caller.format.reply(&proof))
}
