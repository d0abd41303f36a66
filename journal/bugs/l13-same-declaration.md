# L13: an observer handed out a declaration that had settled already, after an epoch's end had wiped it

State: fixed

**How it showed.** A review of [C13](c13-vote-before-catching-up.md) ended an epoch just after an observer's declaration had settled. Asked again, the observer gave the same envelope, whose old
result looked like success. The ledger had no declaration, and could get none for up to a quarter of the horizon.

**Cause.** All who ask within that time get the same envelope, so that strangers cannot run up the seat's costs. Nothing in it named the epoch.

**Fix.** Its nonce is the epoch of the observer's ledger.

**Tests.** `an_observer_whose_word_an_epoch_has_wiped_can_give_it_again_at_once`, which failed before the fix.

**Cost.** A stranger can make the seat pay for one more declaration in each epoch.

**Review.** A first one only read the change.
A second added an observer three times while another decision was ending the epoch, with the clock set ahead. Each was added at the first try, and twenty askers in a row got the same envelope.
An observer's word also settled, and got it a vote, with horizons from 1.2 to 40 s. Nothing was found.
