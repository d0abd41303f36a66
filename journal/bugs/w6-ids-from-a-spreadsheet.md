# W6: Ids that a spreadsheet had spoilt were signed

State: fixed

**How it showed.** A spreadsheet saves `20270110000417` as `2.02701E+13`, and a failed look-up as `#N/A`. `submit` signed both as references and trade ids, so two trades got one id.

**Cause.** An id may be any printable text.

**The fix.** A new file is refused, with line and column, if `reference`, `to_reference` or `trade` is a number with an exponent and its sign, or a spreadsheet's error. `12E45` and `#417` still pass, since no spreadsheet writes those. Lost zeros at the start of an id cannot be seen.

**Test.** `an_id_that_a_spreadsheet_has_spoilt_is_refused`.
