"""Whom a client holds back after it has had to ask more than one validator."""

import asyncio

from tallyrun._canvass import Canvass
from tallyrun._link import Link


def test_a_home_that_only_reports_the_work_of_another_is_not_asked_first_again():
    home, other = Link("http://home"), Link("http://other")

    async def submit() -> Link:
        ordered = asyncio.Event()

        async def ask(link: Link) -> Link:
            if link is other:
                ordered.set()
                await asyncio.Event().wait()
            await ordered.wait()
            return link

        return await Canvass([home, other], ask, patience_s=0.01, enough_refusals=2).run()

    assert asyncio.run(submit()) is home
    assert home.suspect_until > other.suspect_until
