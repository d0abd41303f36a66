//! Lets a liar do to the envelopes of a group what it does to those that come alone.

use axum::body::{Body, Bytes};
use bytes::BytesMut;
use futures::StreamExt;
use tallyrun_protocol::{
    Digest, Envelope, Outline,
    api::{
        Fate,
        group::{Group, Offer, Report, ReportKind, Subject},
    },
    codec,
};

pub(super) const SUBMISSIONS: &str = "/v1/submissions";
pub(super) const INQUIRIES: &str = "/v1/inquiries";

pub(super) fn envelopes_in(submissions: &[u8]) -> impl Iterator<Item = Bytes> + use<> {
    let offers = codec::decode(submissions).map_or(Vec::new(), |Group::<Offer>(offers)| offers);
    offers.into_iter().map(|offer| offer.envelope)
}

/// What a request is about, if it is a well-formed group.
pub(super) fn outlines_in(path: &str, body: &[u8], network: Digest) -> Option<Vec<Outline>> {
    match path {
        SUBMISSIONS => {
            envelopes_in(body).map(|bytes| Some(Envelope::parse(bytes).ok()?.outline())).collect()
        }
        INQUIRIES => {
            let Group(subjects) = codec::decode(body).ok()?;
            let outline = |Subject { expiry, body }| Outline { network, expiry, body };
            Some(subjects.into_iter().map(outline).collect())
        }
        _ => None,
    }
}

/// `forge` is given each true fate, and the place of its envelope.
pub(super) fn forge_reports(
    truth: Body,
    mut forge: impl FnMut(Fate, usize) -> Fate + Send + 'static,
) -> Body {
    let mut arrived = BytesMut::new();
    Body::from_stream(truth.into_data_stream().map(move |chunk| {
        arrived.extend_from_slice(&chunk?);
        let mut forged = Vec::new();
        while let Ok(Some(mut report)) = Report::take(&mut arrived) {
            if report.kind != ReportKind::Refusal
                && let Ok(fate) = codec::decode(&report.body)
            {
                report.body = codec::encode(&forge(fate, report.place.into())).into();
            }
            report.append_to(&mut forged);
        }
        Ok::<_, axum::Error>(forged)
    }))
}
