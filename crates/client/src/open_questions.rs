//! The questions of one read that await their answers.
//!
//! A read asks further validators while the first are slow, and a liar can fill its answer up to the
//! limit and then stall. So only so many questions are open at once, which bounds the read's memory.

use std::{future::poll_fn, pin::Pin, task::Poll};

pub(crate) struct OpenQuestions<F> {
    /// With the validator of each, the oldest first.
    open: Vec<(usize, Pin<Box<F>>)>,
    most: usize,
}

impl<F: Future> OpenQuestions<F> {
    /// `most` is at least 2.
    pub(crate) fn new(most: usize) -> Self {
        Self { open: Vec::new(), most }
    }

    pub(crate) fn has(&self, validator: usize) -> bool {
        self.open.iter().any(|(asked, _)| *asked == validator)
    }

    /// The validator on which the next question would hang up.
    pub(crate) fn in_the_way(&self) -> Option<usize> {
        (self.open.len() == self.most).then(|| self.open[1].0)
    }

    /// Without room, this hangs up on the second oldest, and returns its validator. The oldest keeps
    /// its whole time, so that a long answer on a slow line does arrive in the end.
    pub(crate) fn put(&mut self, validator: usize, question: F) -> Option<usize> {
        let dropped = (self.open.len() == self.most).then(|| self.open.remove(1).0);
        self.open.push((validator, Box::pin(question)));
        dropped
    }

    /// The next answer and its validator. It waits for ever while no question is open, and can be
    /// cancelled.
    pub(crate) async fn answer(&mut self) -> (usize, F::Output) {
        poll_fn(|context| {
            for place in 0..self.open.len() {
                if let Poll::Ready(answer) = self.open[place].1.as_mut().poll(context) {
                    return Poll::Ready((self.open.remove(place).0, answer));
                }
            }
            Poll::Pending
        })
        .await
    }
}
