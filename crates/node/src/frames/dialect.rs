//! Which frames a peer understands.
//!
//! A peer speaks the dialect of the release that it last named on its own link, and at least the dialect of the
//! first release that has the network's protocol version. So a false name changes only what its own author is sent.
//! A validator that goes back to an older release names it within a second, and until then ignores the kinds that
//! it does not know. That is why a new frame is always a new kind, and no kind ever changes its fields.

use tallyrun_protocol::Release;

/// Each includes those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Dialect {
    /// The frames of releases 0.4.0 and 0.4.1.
    #[default]
    Release0_4,
    Release0_5,
}

impl Dialect {
    pub(crate) fn of(named: Option<&Release>, protocol: u32) -> Self {
        let is_recent = named.and_then(version).is_some_and(|version| version >= (0, 5));
        if is_recent || protocol >= 3 { Self::Release0_5 } else { Self::Release0_4 }
    }
}

fn version(release: &Release) -> Option<(u32, u32)> {
    let mut numbers = release.software.split('.').map(|number| number.parse().ok());
    numbers.next()?.zip(numbers.next()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn named(software: &str, protocol: u32) -> Dialect {
        Dialect::of(Some(&Release { software: software.into(), newest_protocol: 9 }), protocol)
    }

    #[test]
    fn a_peer_is_sent_new_frames_only_once_it_has_named_a_release_that_knows_them() {
        assert_eq!(Dialect::of(None, 2), Dialect::Release0_4);
        for old in ["0.4.1", "0.4.1+next", "", "5", "0.x.0", "0.99999999999.0"] {
            assert_eq!(named(old, 2), Dialect::Release0_4, "{old}");
        }
        for new in [&Release::current().software, "0.5.0+next", "0.10.0", "1.0.0"] {
            assert_eq!(named(new, 2), Dialect::Release0_5, "{new}");
        }
    }

    #[test]
    fn whoever_takes_part_in_a_protocol_version_knows_its_frames_whatever_it_says() {
        assert_eq!([Dialect::of(None, 3), named("0.4.1", 3)], [Dialect::Release0_5; 2]);
    }
}
