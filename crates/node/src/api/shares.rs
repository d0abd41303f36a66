//! Where a member posts its share, and hears of the others'.

use axum::body::Bytes;
use tallyrun_protocol::{
    api::{Code, share::Exchange},
    codec,
};

use super::{
    extract::Caller,
    reply::{Format, Reply},
};
use crate::clients::problem::refuse;

pub(crate) async fn exchange(Caller { shared, .. }: Caller, body: Bytes) -> Reply {
    if body.len() > Exchange::MAX_BYTES {
        return Err(
            refuse(Code::Oversized, "the body is too long for an exchange of shares").into()
        );
    }
    let bad =
        |error| refuse(Code::BadRequest, format!("the body is no exchange of shares: {error}"));
    let exchange = codec::decode(&body).map_err(bad)?;
    Ok(Format::Binary.reply(&shared.shares.exchange(&exchange, shared.me)))
}
