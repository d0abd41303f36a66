"""CL10. With XDG_STATE_HOME set but empty, the command line's reads go back.

One user with one home folder pays in one working folder, and then reads in another, while
validator 0 is cut off. --control: the variable is not set, which XDG defines to mean the same.
"""

import json
import os
import subprocess
import time

import cut_off_home
import sdk_network


def main():
    with cut_off_home.network() as (folder, cut):
        env = {
            **os.environ,
            "HOME": str(folder),
            "XDG_STATE_HOME": "",
            "TALLYRUN_NETWORK": str(folder / "devnet"),
        }
        if sdk_network.CONTROL:
            del env["XDG_STATE_HOME"]

        def height(place, words):
            (folder / place).mkdir(exist_ok=True)
            command = [sdk_network.TALLYRUN, *words.split(), "--json"]
            return json.loads(subprocess.check_output(command, cwd=folder / place, env=env))[
                "height"
            ]

        height("reports", "account 100")
        cut.set()
        time.sleep(1)
        paid = height("payments", "transfer 12.50 USD --from 100 --to 101")
        read = height("reports", "account 100")
    print(f"the payment was certified at height {paid}, and the next read is of height {read}")
    if read < paid:
        return "a read went back behind the same user's certified payment"


sdk_network.conclude(main)
